# A trend mixed the states of an epoch, and refused a published prefix

**Found by** a review of the code.

**Symptom.** If an epoch became incomplete between two requests of `trend`, its later counts were labelled `final`. The dashboard did the same for long values.
Separately, a trend got 400 for a prefix of a numeric attribute that is no bucket label, although an earlier epoch had published it.

**Cause.** Both send one request per value, and kept the first response's state. The prefix was looked up only in the last epoch.

**Fix.** The command starts again if a state differs, at most three times. The dashboard takes the weakest state. Every route accepts a prefix that any epoch within the token's limits has published.

**Tests.** `responses_with_different_epoch_states_are_not_merged`, `prefix_that_any_epoch_has_published_is_accepted`, and the dashboard's "a trend of several responses has their weakest state".

**Cost.** An invalid prefix costs one lookup per epoch before its 400.

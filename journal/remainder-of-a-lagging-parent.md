# The sealed remainder was too low while a parent lagged

**Found by** a review of the code.

**Symptom.** While shards lagged by over 3 s, a list of an open epoch had an exact remainder of 25 reports instead of 100. A breakdown whose rows added up to the lagging parent was not marked as a lower bound.

**Cause.** After the timeout of the [barrier](share-intervals.md), only the shares lost the parent's upper bound.

**Fix.** Without that bound the remainder is unknown, and a sum over rows is a lower bound.

**Tests.** `shares_of_an_open_epoch_allow_for_reports_in_transit` and `breakdown_that_equals_a_lagging_parent_is_a_lower_bound`.

**Cost.** The dashboard shows no remainder during such a lag, or for an open epoch during an upgrade from 0.2.

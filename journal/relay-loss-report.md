# A relay stopped reporting a loss after 255 directives

Found by a model-run reading of the history.

A relay reports a loss if a close deletes undelivered envelopes of release 0.2. It counted 255 directives down and then stopped, whether or not the cluster had recorded the loss.
Each collector sends one per second, also while the metadata has no majority.

**Fix.** The relay repeats the loss until a directive says that the operator has acknowledged its incident. The commit of the mark would not suffice, because a recovery can lose that commit.

**Tests.** `envelopes_of_release_0_2_that_the_close_did_not_await_are_a_loss` and `reported_loss_is_acknowledged_only_by_the_operator`.

**Cost.** The relay's alert lasts until that acknowledgement.

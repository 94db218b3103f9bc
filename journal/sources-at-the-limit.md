# Sources at the limit, and sources of another epoch

Both were found by an independent, model-run test.

## A burst

A new network raised a relay to `min_sources`, and the oldest source expired before the next tick. The new journal was not deferred, but the open segment still was.
Their merge took the segment's receipt time without its deferral, so its window had passed, and all 280 envelopes left at once.

**Fix.** An input whose wait for sources ends in a merge starts its delay then. On real processes, at most 51 of 280 left within 1.5 s. Test: `sources_that_suffice_only_between_two_ticks_cause_no_burst`.

## Late uploads, without a fix

Uploads of the previous epoch wait up to 48 minutes, although enough networks upload to the relay in the current one.

| Option | Result |
|---|---|
| Count the sources of all epochs together | A batch names its epoch, so the other epoch's envelopes hide nothing. The only late client would have all its reports linked. |
| Withhold the receipt until enough networks have tried | Late clients become rarer until the close, so the last ones would never get one, and would drop reports that count today |

The privacy stays, and the documents now say that each epoch counts separately. `known_issue_upload_of_the_previous_epoch_waits_beside_enough_sources` shows the delay.

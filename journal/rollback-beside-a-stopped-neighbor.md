# A rollback while the other holder is down

*[Witnesses outside the relays](relay-witnesses.md) have since replaced the rules, limits and expected failures that this entry describes.*

Found by a model-run reading of the history, and shown on real processes by an independent, model-run test.

Two relays confirmed 60 clients while they reached no collector. One then started on a snapshot from before that, without a boot, while the other was down.
It reported the epoch as drained, and the epoch closed as complete with 50 of 110 clients, although the other disk had the rest.

**Cause.** Only a boot made a relay wait for its neighbors.

It took three attempts, and the real processes refuted the first two after the simulation had passed them:

| Rule for reporting a drained epoch | Result |
|---|---|
| No start is left without a witness | Still 50 of 110. A collector that knows one of the last three versions counts as a witness, and the snapshot was from 1 s after the loss of contact. |
| Each neighbor that ran until the start has also answered | Still 50 of 110. The relay had run past the version that its neighbor knew, so the answer showed nothing, and the close came before the neighbor's delivery. |
| **Each such neighbor has also said that all its files have a copy or are delivered** | Chosen. It is the rule after a boot, and needs no version. |

The list of those neighbors is saved, because a second start would find them "down before". The rule applies to any number of relays, since a third relay can be cut off like a collector.
The wait first covered all later epochs too, which an independent, model-run test found. It now covers those in the first directive after the start: `neighbor_that_fails_during_a_restart_delays_only_the_epochs_of_that_time`.
A graceful removal waits for the same. The forced removal of the only witness of a start counts as a loss of both disks.

**Tests.** `close_waits_for_a_neighbor_that_has_not_answered_since_a_start` and `forced_removal_of_the_only_witness_of_a_start_marks_the_epoch`.

**Cost.** If a relay fails while its neighbor is stopped, and stays down, the close of the open epochs and the next one waits until it returns or is removed by force. `close_waits_for_relays_that_are_all_down_but_not_for_one` had asserted a close in that case.
It now lets the others notice the failure before they stop.

# A loss in an epoch that only the relays have started

Found by an independent, model-run test.

Two neighbors lost their disks with 60 confirmed clients of epoch 1, while the cluster was still in epoch 0. Only epoch 0 was marked, and epoch 1 showed as complete with 50 of 110.
Relays announce an epoch 2 s early, and for longer if the nodes' clocks are behind.

**Cause.** A lost disk counted only for the epochs that had started by the nodes' clocks.

| Option | Result |
|---|---|
| Always mark the next epoch too | A complete week is marked after each double loss |
| Mark it within `max_delay` of its start, when relays admit its uploads | No client has its keys that early, and wrong clocks are not covered |
| A relay reports the epochs that it announces | An empty disk knows no schedule in its first report, which is the one that shows the loss |
| A relay reports its clock, and the cluster adds 3 s | Three of about 150 random runs marked a next epoch, in both that were examined beside a relay whose clock was weeks ahead. Such a relay announces nothing early. |
| **A relay reports the time by which it announces: the earlier of its clock and the collectors' highest time** | Chosen. The nodes' own time stands in for a relay that has just started. |

The metadata records the last epochs that are announced by that time. That precedes the record of a lost disk, and also covers two forced removals. An epoch that is created after its loss starts with the mark.

**Test.** `double_loss_marks_the_next_epoch_once_the_clock_of_a_relay_announces_it`. The simulation's model of an unavoidable mark now starts an epoch at its announcement too.

**Cost.** One more change of the metadata per epoch. A double loss in the last 2 s of an epoch marks the next one too.

**What remains.** While the nodes' clocks are behind, a relay that has reached no collector since its start announces by its own clock. The cluster learns that time only from relays that ran before the step.

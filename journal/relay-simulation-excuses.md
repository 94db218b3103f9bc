# The simulation excuses no fault of the relays

A model-run reading of the history found that the checks had been widened where seeds failed. These four are removed:

| Excuse | What it could hide |
|---|---|
| A receipt was taken back if no server could have witnessed its loss | A loss without a mark |
| An intact disk could count as lost if no collector had its last version | A false mark |
| Any mark was permitted after the loss of a zone while the cluster reported a dependency on it | A false mark |
| A fault counted as overlapping while a relay still waited for a lost batch | A late delivery |

The tests that asserted a loss, a false mark or a late value now assert the right result, and are expected failures named `known_issue_…`.

## Seed 40019477 with `--relay-zones`

It lost a report without a mark, in spite of the first excuse. Relays 10 and 40 returned from snapshots of 75.18 s, the receipt was at 75.83 s, and the other two relays were down.
Relay 40 had published a later version, and took a new disk ID. Relay 10 had just started: its snapshot had version 8, which is also the last that it published.
So it is [the rollback of both holders](relay-limits.md), and no new case. The excuse had compared the version in the relay's report, which is 0 in the first moments after a start.

## Seed 52000116 with `--relay-zones`, at 4e64663c

Two intact relays took new disk IDs. They lost power at 143.66 s, just after a partition had cut off three of their four neighbors, so relay 10 was the only witness of their starts.
Relay 10 lost its disk at 159.41 s. Their links stayed down until 183.66 s, and the nodes had restarted by then, so none knew their last versions.
That is `known_issue_restart_without_a_witness_beside_an_empty_disk_marks_the_epoch`, with a partition in the place of a fleet of two.

## Rates without the excuses

| Seeds | Failures |
|---|---|
| `--relays 61000000 160` | One intact relay took a new disk ID, when the only witness of its start was removed by force. Six more failed because of two new rules, which were then corrected. |
| `--relay-zones 62000000 150` | One intact relay took a new disk ID, because its start had no witness |

After the correction, one of those six still fails. In seed 61000040, a first attempt is delivered 121 ms later than the check permits without faults, at a `max_delay` of 2 s and round trips of 150 ms. The flag of its later retry had excused that before.

## Three more excuses, removed with the witnesses

| Excuse | Now |
|---|---|
| Any epoch could be marked after a boot beside a forced removal, from 2 s before its start | Deleted |
| Any epoch could be marked in a scenario that may destroy several relays' disks | Only the epochs that were open or announced while two relays had lost data, and not both were restored. Relays confirm uploads from the announcement on, so that part stays. |
| With overlapping faults, any fault of a relay postponed every deadline | Only while two relays are impaired, or the nodes lack a majority. Overlapping faults of the nodes and an outage of the store still postpone them. |

With these checks, 380 fresh seeds of `--relays` passed, and 357 of 360 of `--relay-zones`.

| Seed | Cause |
|---|---|
| 96000137 | [Receipts of a deleted epoch](receipts-of-a-deleted-epoch.md), which is fixed |
| 96000105, 96000295 | The relays of one zone had lost their disks and were down, when the only relay of another zone was removed before its replacement had joined. The ring of two zones paired the lost relays, and the cluster then marked their two losses. It cannot know that they lost their disks before it paired them. `known_issue_removal_during_the_loss_of_a_zone_marks_the_epoch` shows it. A fix could keep a leaving relay in the ring until a joining one is in it. |

After the fix of the first, 260 further seeds passed: 100 of each kind, and 60 with `--relays --store-outages`.

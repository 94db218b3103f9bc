# Three fixes of the relays, and the cases that have none

All were found by independent, model-run tests or reviews.

## Fixed

**A segment on another holder than its journal.** The segment released the journal at once, so the journal's holder erased it. If the writer then lost its disk, and the new holder returned to a snapshot
from just before the transfer, reports that had been confirmed long before were lost without a mark. A notice to the third relay would only have marked the loss, and delaying the release would have delayed every merge.
Now both holders of a new segment answer for 3 s that its inputs are claimed, not released. By then the new holder has published a later disk version, so either the journal still exists or the rollback shows.
Test: `journal_stays_until_a_rollback_of_its_segment_on_another_holder_would_show`.

**A single copy that the status did not show.** Journals, and segments whose inputs were unreleased, never counted, on the assumption that a peer had the inputs. That peer could be dead.
Such a segment now counts unless every neighbor answers, and a journal unless a reachable peer has or claims it.
Test: `upload_that_was_confirmed_just_before_the_other_holder_died_is_a_single_copy`.

**A restart repeated the delay of a large segment.** Its header still said that it waited for sources, because only small segments are rewritten. Saving the new window would have needed another field, and would not have helped
the other holder. The share of released envelopes already tells how much of the delay has passed, so the window now continues from there. The downtime does not count as waiting.
Test: `restart_continues_the_delay_of_a_large_segment_that_has_waited_for_sources`.

## Without a fix

*[Witnesses outside the relays](relay-witnesses.md) have since dropped the first premise below, and fixed the four cases and the three snapshots.*

Two relays must confirm uploads while they reach no other server, also after a restart, or an outage of the cluster would stop the clients. A collector must not learn when uploads arrive, and a client shows its receipt to nobody.
So in each case below, two runs leave the same bytes on every surviving disk and the same messages at every server. One has lost a confirmed upload, and any rule treats both alike.

| Case | The run without a loss | The run with a loss | Decision |
|---|---|---|---|
| [The last writes beside an empty disk](unwitnessed-relay-disk.md) | One disk fails, and its neighbor loses power | That neighbor also loses an upload that no third relay has heard of | No mark, or every loss of one disk in a power failure would be marked |
| [A boot beside a forced removal](boot-after-a-forced-removal.md) | A relay boots just as its neighbor dies | It boots from a snapshot, after both have confirmed an upload unseen | Marked |
| [A restart without a witness](relay-rollback-without-a-boot.md) | The only other relay loses its disk, and no collector has heard this one | It starts from a snapshot | Marked |
| [Two neighbors move at once](moving-all-relays.md) | Both start on copies of their directories | The originals ran on after the copy, cut off from the others | Marked |

In the last three, a copy is destroyed or abandoned, and nothing can prove that the other one is current. Dropping the mark would make the second run a silent loss, which
`snapshot_from_before_unseen_uploads_marks_the_epoch_at_a_forced_removal` and `copies_from_before_unseen_uploads_mark_the_epoch` show.

A clean stop could be proved: the relay would register it with the cluster, and promise to confirm nothing until the cluster has seen it start again. That gives up the first requirement above for every restart,
to save the operator from moving one relay at a time. A command before a move would bind only that restart. It was not built, so the last case is a decision.

### Three relays return from snapshots at once

Two random runs lost a confirmed upload without a mark. Their logs show what each party knew:

| `--relays --store-outages` | Last reports to the collectors | Snapshots, with these versions | Receipt | Restore |
|---|---|---|---|---|
| 20000447 at `2ffffaab` | Versions 32, 12 and 32, at 111.42 s | 112.11 s | 112.21 s | 112.21 s |
| 21000127 at `15726c3b` | Versions 18, 3 and 9, by 134.71 s | 134.32 s | 134.96 s | 135.32 s |

No collector had a later version than a snapshot's. The third relay had the commit notice in memory, and stopped with the others. The store and the randomness replicas never hear of an upload.
The client had its receipt, and had discarded the reports.

**No rule can mark this.** Let the snapshots be from time `s`, the restore at `r`, and the next start at `u`. Let no message that a relay sends to another server after `s` depend on a write after `s`.

- In run A, a client uploads between `s` and `r`, gets its receipt, and the three disks return to their snapshots.
- In run B, nobody uploads, the disks complete no write after `s`, and the site loses power at `r`.

At `u`, each disk has the same bytes and a new mount in both runs, and no relay has any memory. Every other server has received the same messages. The servers are deterministic given those inputs, so they decide alike in both runs.
Run B is a plain power loss, which must mark nothing. So run A is not marked either. The premise holds for up to 2 s: a version grows once per second, and is reported once per second. Reporting each save at once would halve that time, but not remove it.

A fix must break the premise: before each receipt, a party outside the three disks must learn of the write.

| Witness | Privacy | Availability and speed |
|---|---|---|
| A collector or the store records each commit | The aggregator learns when each upload arrives, which the relays exist to hide | No receipt during an outage of the cluster |
| The receipt waits until a collector has saved the next periodic version | Nothing new leaks | The same, and a receipt takes 1 to 2 s instead of milliseconds, with that many more open connections |
| The same, but only while a collector answers | Nothing new leaks | The same delay. The limit stays for every time without contact. |
| A fourth relay, or a durable notice at the third | Nothing new leaks | Another fsync per commit, and the same case with one more snapshot |
| The client keeps its reports, and later asks for its receipt | The question links two sessions of one client | Clients that never return are not covered |

Each makes every upload pay for a fault that needs three simultaneous restores of snapshots which are under 2 s old. None was built.

`known_issue_rollback_of_all_three_relays_between_two_saves_is_not_marked` shows the loss. With a running third relay, or snapshots of 2 s, the epoch is marked:
`rollback_of_two_holders_is_marked_if_a_third_relay_or_a_collector_has_seen_more`. The random runs excused such an upload for a while, and [no longer do](relay-simulation-excuses.md).

### Few sources

An envelope that leaves a relay with fewer than `min_sources` networks hides among too few clients. Delivering it within 10 minutes and hiding it among 100 networks that do not upload in that time
contradict each other. The operator chooses with `min_sources`, and `status` shows `relay_few_sources`.

# A collector acknowledges only what the report log has

This entry replaces the design of [gaps that old copies forget](forgotten-gaps.md). The bugs below share its cause, so they share this file.

## Problem

Release 0.4.0-dev required that an outage of the store stops no acknowledgement. A collector then recorded a *gap*, saved the objects on its own disk, and uploaded them later.
Reports of a gap were only on the nodes, so everything else had to prove or mark their loss: witnesses at the randomness replicas, a jump of the metadata's version for the relays, and a check after each restart.

Independent, model-run tests and a model-run reading of the history found these failures on real processes:

| Trigger | Effect in 0.4.0-dev | Now |
|---|---|---|
| The store is down, and the disks are lost | 60 of 100 acknowledged reports count, marked | The 40 are refused |
| The same, and the randomness replica with the gap loses its disk | 60 of 100, **unmarked** | The 40 are refused |
| A majority that `recover` has removed reaches no store | It acknowledges 40 reports that never count | It acknowledges 0 |
| A write takes 300 ms, and the store has one outage of 3 s | The gap never ends. 10,053 published reports were lost with the disks. | No gap, and nothing is lost |
| A collector restarts with a backlog, and a power cut follows | A complete epoch is marked | 100 of 100, unmarked |
| A majority restarts while one of two randomness replicas is down | No read for 480 s, and a complete epoch is marked | The first read succeeds after 3 s, unmarked |
| A gap's mark ends after a rebuild | An export briefly has 1,680 of 2,400 clients, unmarked | No writer opens or ends a gap |
| An outage lasts for 32 epochs | The list of gaps overflows, and reports are refused without a cause | They are refused from the start, with a critical cause |
| A writer has seen a rebuild's marker, and the store goes down | Reports are refused although outages should not do that | The same refusal is the rule, and ends with the outage |
| A node has a backlog during a close | Its files, or its late upload, outlive the confirmed deletion | No backlog is written |
| The backlog grows to the disk's floor | The largest metric is refused as a flood | No backlog is written |

## Options

| Option | Assessment |
|---|---|
| Repair each bug | Each needs another witness or rule, and the first row stays: reports that only the nodes have are lost with them. |
| Count provisionally, while the relays keep the envelopes until the log has them | It keeps the witnesses, and published rows can still disappear. A resend after a loss misses the 10 minutes anyway. Not built. |
| **Refuse while the store is down** | Chosen. The relays already keep their uploads through an outage of the cluster, and the requirements permit a refusal or a delay, but no loss. |

## The writer

- The intakes of an epoch wait in one queue. An idle stream takes them unless a write of less than 0.4 s is running. So one request that hangs delays only its own callers. At most 8 writes run, which bounds the memory of an outage.
- An intake stays with its object when its caller times out, and is committed once the object is logged. With a store that is slower than the timeout, values would otherwise appear only at the close.
- After a failed request, objects are 750 ms apart for 3 s. The first version lacked that. A store that throttled at 100 requests per second made the writes slow, the writers answered with more streams, and a rebuild did not end within its 70 s.
- A store that needs 1 s per request refused every direct report of an independent, model-run test, and `status` stayed healthy, because no request failed. Callers that time out for 10 s now raise `report_log_failing`.
- The end of an epoch's grace period needed no change. The close waits for the relays without a timeout, so their backlog drains first.

The keys, the metrics and the identity of the store have [an entry of their own](logged-keys-and-stores.md).

## The upgrade

- A node still uploads the files in `data/backlog/`. The deletion of an epoch with a gap waits for every member, because a node without storage may have such files.
- Stored gaps decode and keep their meaning. A store that loses its content still opens a permanent one.
- The entries of 0.4.0-dev must apply as they did there, so `metadata/gap_check.rs` keeps its state machine until the cluster has version 6. A new leader ends a pending check at once.
  The randomness replicas no longer witness a gap of 0.4.0-dev. If all nodes return from copies from before such a gap, and the store has not been up since it opened, the loss is not marked. The same holds for the loss of all disks, which an independent, model-run test showed: 60 of 100.
  So the upgrade requires a working store.
- The relays' `outage_ids` stay. They describe an outage of a neighboring relay, not of the store.

On real processes, three nodes of 0.4.0-dev acknowledged 60 logged reports and 40 in a gap, and were upgraded one at a time while the store was still down. They refused new reports, and uploaded both backlog files when it returned.
With 40 further reports, the epoch closed with 140 and no mark. In a second run all disks were erased after the upload, and `recover` gave 140, with the mark of the stored gap.

## Cost

**Availability.** No report is acknowledged while the store is down, so the 10 minutes from a relay's receipt need the store. In an outage of 12 s, the former code acknowledged all 46 and 47 direct requests of two runs, and this one none.
The first acknowledgement followed the store's return within 0.02 s. The backoff of a failed request can add up to 1 s.

**Latency.** One client sent single reports to a cluster of three nodes, in unoptimized builds on a busy machine. The two versions ran alternately, twice each. The new one also has the [layer for the store's errors](store-errors.md), which lists a marker instead of reading it.

| Store | Before, p50 and p99 in ms | After | Requests per object |
|---|---|---|---|
| Local directory, 400 reports | 9.9 and 19.4; 9.9 and 18.7 | 9.8 and 18.7; 9.8 and 20.7 | Not counted |
| Mock bucket with 20 ms per request, 100 reports | 49.6 and 64.4; 48.4 and 57.6 | 54.5 and 71.7; 51.4 and 68.5 | 3 before, 4 after |

The added request reads the epoch's key, in parallel with the markers. Each node also lists one snapshot every 5 s. CPU time was not measured.

**The relays' backlog.** On real processes with three nodes and three relays, uploads went on through an outage of 600 s, across the end of an epoch of 400 s. All nodes lost their disks just before the store returned.
The relays then had 354,428 envelopes. The first epoch closed 4.9 s after `recover` had returned. The history of 223,205 confirmed reports and 10,706 exports had no lost report, no lower count and no mark.
Its only violation was the price of the rule: one value appeared after 609 s. The project's scenario runs the same with an outage of 25 s.

## Tests

`directed_tests/report_log.rs` has the writer's cases, and `restore_status.rs` and `logged_facts.rs` the loss and the restore of all nodes during an outage. `checker/scenarios/test_total_loss.py` has those on real processes.
The tests that expected a mark after an outage now expect exact, unmarked counts. Those that need a gap get it from a store that returns as an old copy.

`log_streams.rs` expected 8 streams per writer for the upload of a backlog. It now expects 4 for a store with up to 300 ms per request, because streams are added only as the load needs them.

The random runs no longer excuse a mark that follows an outage, a read that waits for a randomness replica, or a `recover` after a fork. Two deadlines now pause while the store is down: that of a direct report, and that of a relay's delivery.

## Wrong guesses

- Two scripted restores counted more reports than were sent, which looked like a double commit of a late intake. The cause was the simulation: its collectors share one cache of row numbers, which outlived their restart and kept those of a lost branch. A restore that stops every collector now clears it.
- Several scripted tests passed only with one sequence of random numbers, and failed when this change shifted it. `full_spools_accept_uploads_again_before_they_are_empty` holds for 16 of 18 downtimes near its own.
  A copy that is 300 ms old is detectable only if one stream has written two objects since, so `restore_loses_nothing_whenever_the_witness_returns_in_time` now sends two reports through one node. The undetectable case has a test of its own.

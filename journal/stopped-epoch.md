# An epoch that a recovery stopped passed as closed

**Found by** a review of the journal, the tests and the documents' limits, and an independent, model-run test of recorded histories.

**Symptom.** After `recover` from a survivor whose shards contradicted each other, the epoch answered 410 for up to a week, and the relays deleted their confirmed reports.
Its final `accepted` differed from `counted + sealed + invalid`, and the command named only open epochs.

**Cause.** A frozen shard answers like one whose intake is closed, and the collector passed that on. The reports in lost batches were in `accepted` and nowhere else, or the reverse.

**Fix.** Only the metadata closes an epoch. Collectors and relays answer 503 for a stopped one, and the relays keep its files until the close. `accepted` of a closed, incomplete epoch is the sum of its parts.

**Not fixed.** The epoch still takes no reports, so those on the relays never count. Its shards [cannot continue](survivor-recovery.md): they have forgotten the IDs of reports that other shards have counted, and
a tally has only sums, so nothing tells a retry from a new report. A second set of shards could take new reports, but only the larger of the two counts of a row would be safe to publish. That would acknowledge
reports that change no count, which is worse than refusing them.

The reports on the relays have the same problem, and no rule can count them exactly. Take a report whose batch is unanswered, and two runs. In one, the lost ID shard had committed it, and its increment is in a tally.
In the other it never arrived, and the increment is that of a direct client with the same value. The surviving disks are equal, so counting it is a duplicate in one run, and refusing it a loss in the other.
A duplicate is worse, because the mark promises lower bounds. Batches that were never sent do not help, since a client may have repeated their upload at another relay.

**Attempts.** `experiments/continued-epoch.patch` has three rules that keep such an epoch open. In the simulation, one of three shards lost every replica under a load of direct reports, while the relays held
60 reports of one value. Each rule ran with 20 seeds, and again with every direct client repeating its reports. The counts were read 35 s after the recovery.

| Rule | Runs that publish the relays' value | Runs with a count above what was sent | With repeats | Runs that close |
|---|---|---|---|---|
| Freeze, as shipped | 0 | 0 | 0 | 20 |
| Ignore the audit | 0 | 0 | 0 | 0 |
| Resynchronize the channels' sequences | 13, of which 7 with all 60 | 13 | 19 | 20 |
| The same, and a recovered shard discards every report whose ID it owns | 0 | 0 | 0 | 20 |

Resynchronizing publishes wrong counts. The last rule avoided them in these runs, but it acknowledges and drops a third of all later reports, and the 60 stayed sealed.
It can still give a row number to a second value. And where every node holds every shard, the default up to five nodes, all shards are recovered, so it would drop every report. None was kept.

```sh
MODE=resync REPLAY=0 SEED=1 cargo test -p asterism-fault-simulation --lib measure_continued_epoch -- --nocapture
```

**Tests.** `stopped_epoch_is_closed_neither_to_clients_nor_to_relays`, `epoch_that_a_recovery_has_stopped_is_refused_and_kept_until_its_close`, `totals_of_an_incomplete_epoch_add_up_once_it_is_closed`, and
`known_issue_stopped_epoch_counts_the_reports_that_relays_have_confirmed`.

**Cost.** Clients retry, with their backoff, until the epoch closes.

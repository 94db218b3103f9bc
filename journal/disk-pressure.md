# Floods that were not singled out

**Found by** an independent, model-run test, and a model-run reading of the history.

## Symptoms and causes

Each of these stopped all metrics of an epoch until its close.

| Trigger | Cause |
|---|---|
| A flood of several metrics, or one that continued across a rollover | A flow was large above 8 times the mean of the others, and the floods raised that mean for each other |
| A popular metric whose clients had no sender token | A collector charged every layer that it had not opened, and a reveal lowered no account. `status` named the popular metric. |
| Any other epoch drained or closed, as a daily schedule does each day | A drain lowered the reserve for all epochs, so the flood was admitted into it |
| A collector restarted | Direct reports were admitted for up to a second before the first read of the shards' sizes |

## Options

None of the rejected ones was built. They were judged by working through the cases above.

| Option | Assessment |
|---|---|
| The median instead of the mean | It refuses every large legitimate metric together with the flood, however much larger that is |
| A size limit that is proportional to the free space, as in switches with shared buffers | In the middle of a week, every legitimate flow is above it |
| A limit that falls from the largest flow's size to 0 | It orders any number of floods. But beside a flood of 800 GB, a new one stays below the limit until almost nothing is left. |
| Only a limit on the growth since space became scarce | Every flood takes a part of the space first, and a restart forgets it |
| **The last two together** | Chosen. They replace the rule for large metrics and the one for large epochs. |

Both need a number instead of two levels of scarcity, so the pings carry a *pressure* in steps of 5%. It is measured against the configured reserve, which a drain does not change.
The growth rule uses a flow's part of all growth, so it needs no factor between sealed bytes and disk space.

The first version let a flow take as much as was left. On real processes with 64 MiB to share, a flood that moved from metric to metric left 62, 30, 11 and then 0 MiB.
With a quarter of what is left, it left 63, 44, 25, 9 and 0 MiB. The rule alone would leave more: at this size, about half of each step arrives before the shards' sizes show it.

A reveal now lowers a shard's sealed size, except for one layer that stands for the row. The collector's own charges count only while no shard answers, as during a rolling upgrade.

## The flood of a week in the envelopes of a day

A day closes only after the relays have released its envelopes, and those may hold reports of the week. Either the flood is stored, or the day waits. Storing it stops all metrics for the rest of the week, and waiting loses nothing.
So the flood gets half of the shared space, which lets a day with a small excess close, and after that the day waits.

## A restart took the space that the flood had left

A test of these rules found another bug. A restart of all nodes took 7 to 22 MiB of free space, which stopped all metrics. While a replica applied its log again, the applied part looked small,
and an early checkpoint seemed to free the whole log. Early checkpoints now wait until the replicas have applied the log that they started with. `restart_after_a_flood_writes_no_checkpoint_that_frees_no_log` tests it.

## Not solved

A flood that keeps moving still reaches the reserve. A restart also forgets each flow's growth, so the smaller floods are admitted again for a moment. After four metrics and a restart, 62 MiB of a reserve of 64 were free.
The baseline of the growth would have to be replicated, and the collectors would need their own charges for the last second.

## Tests

`floods.rs` and `drain_of_a_short_epoch_leaves_half_of_the_space_despite_the_flood_of_a_long_one` in the collector, the unit tests of `disk_shares.rs`, and `checker/known_issues/test_fixed_floods.py` on real processes.

Three tests of the collector had flooded with 5,000 copies of one report, which take no space. They now send distinct values.

## Cost

Without any flood, the largest metrics stop at twice the reserve, where their epoch used to stop at 1.5 times. While space is scarce, each collector reads each shard four times a second instead of once.

## A cost of the quarter

An independent, model-run test found that a small metric is refused after about 1.5 MiB if another program has caused the pressure. The collector infers the remaining bytes from the flows' growth, as if that had taken all the space.
With the quarter, that starts at 1.8 times the reserve instead of 1.5 times. The quarter stays, because without it a moving flood stops every metric. A fix needs the remaining space in bytes.
The expected failure is `known_issue_small_flow_is_refused_after_another_program_has_taken_space`.

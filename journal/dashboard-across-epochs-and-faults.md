# The dashboard misled across epochs and after a loss

**Found by** an independent, model-run test in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A comparison changed from "lower" to "higher" with the next epoch | The default baseline was the larger group of each epoch | The first groups are stored in the link, and the result names them |
| After `recover`, no cause named the open epochs that had lost reports | `results_incomplete` applied only to closed epochs | It applies to every marked epoch |
| With all disks erased, the pages said "starting or stopping" and "Start the nodes that are down" | `no_quorum` had one remedy, and the explore page showed only its own request's error | A node that sees a majority with empty disks says so, and advises `recover`. The explore page shows that verdict. |
| At 1280 by 800, a numeric metric showed no row, and a median of "[5,2" | The histogram filled a card of fixed height, and the table of quantiles was wider than its card | The page scrolls, and each epoch's figures take two lines |
| The Shards card said "Epoch 2952790700" | It printed the number of a named schedule's epoch | It prints the schedule and the period. A cause has both, because commands take the number. |

The table of quantiles also showed an unconfirmed or incomplete epoch like a final one, and now names the state.
Our first test for an empty disk expected it to have no log. A node creates its metadata log at the start, so the test is that every position is 0.

**Tests.** `versions.test.js` and `recovery.test.js` of the dashboard. They also cover the [search of a joined trend](filtered-trend-across-versions.md), [hidden rows](hidden-row-in-other-views.md) and [downloads](export-file-names.md).

**Cost.** None.

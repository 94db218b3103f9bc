# A forced close destroyed results that the report log had

**Found by** an independent, model-run test.

**Symptom.** While `recover` restored closed results from the report log, `status` advised `epoch force-close`. That command succeeded, and the epoch's 60 clients were gone for good.

**Cause.** A result file counted as lost if no node had it. Nobody asked the log.

**Fix.** In a cluster with a log, a file is given up only once a node has read the log and found a part missing or damaged. A failed request proves nothing. The remedy names the log first.

**Tests.** `forced_close_keeps_the_results_that_the_log_has` and `forced_close_gives_up_the_results_that_the_log_lacks`.

**Cost.** While the store is down, no result file can be given up.

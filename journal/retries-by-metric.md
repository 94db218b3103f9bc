# Invalid shares in one metric delayed another's value

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** With invalid shares in 2,500 groups of a metric of threshold 1,024, a value of another metric with two invalid shares was unpublished after 10 minutes.
And 1,000 groups that could be corrected all preceded one with more invalid shares.

**Cause.** Each class of the [retry queue](retry-queue.md) was FIFO, although a subset search costs the square of the threshold: 400 times as much at 1,024 as at 50.
A successful step was not charged to its class, which therefore stayed the one with the least work.

**Fix.** Within a class, the metrics get equal work. A successful step is charged to its class and metric, and stays exempt from the rate limit.
These are replicated rules, so they apply to epochs of cluster version 4. A digest of the decisions of release 0.3 was recorded before the change.

**Tests.** `invalid_shares_at_a_high_threshold_do_not_delay_another_metric` and `successful_corrections_do_not_delay_another_class` in `crates/shard`.

**Cost.** The checkpoint has the work per class and metric.

**Not fixed here,** but in part by the [deep search](deep-search.md). Three invalid shares can keep a value of 50 valid ones sealed until it has 53. Finding 50 among 53 takes 23,426 trial keys, and any fixed search depth
only moves the number; shares that can be verified one by one need a new protocol. A flood at a high threshold also still delays such values of its own metric.

# A private trend's 95% interval missed the true change near the threshold

**Found by** a review of the code.

**Symptom.** If a value had few clients in one of two epochs, its published change was biased. The table gives how often the interval contains the true change, if both counts reach the threshold of 50.
It is measured on 50 quantiles of each count's distribution.

| True clients | Before | After |
|---|---|---|
| 300, then 2,000 | 0% | 98% |
| 300, then 480 | 32% | 99% |
| 400, then 2,000 | 78% | 98% |
| 480, then 1,000 | 96% | 98% |
| 2,000, then 3,000 | 96% | 96% |

**Cause.** The interval assumed a normal sampling error. But only the largest samples of such a value are published.

**Fix.** Within six standard deviations of the threshold, a count's lower bound comes from the binomial distribution truncated at the threshold. It is a function of the published count, so it costs no privacy.

**Test.** `change_of_a_private_count_keeps_its_confidence_near_the_threshold`, which prints the table.

**Cost.** With a count just above the threshold, the interval is very wide on one side. `estimated_clients` and `standard_error` are unchanged, so they still overestimate a value that is rarely published.

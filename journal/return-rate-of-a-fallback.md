# A return rate compared different fallbacks

**Found by** an independent, model-run reading of the code.

**Symptom.** The return rate for the prefix `other` divided the clients of one fallback by those of another, which also covered a label that only the first metric lists.

**Cause.** The prefix was matched by the names of its attributes alone.

**Fix.** Each value must mean the same in both metrics, by the rule of a joined trend. Otherwise there is no return rate.

**Test.** `return_rate_needs_a_prefix_with_the_same_meaning_in_the_population` in `crates/query`.

**Cost.** None.

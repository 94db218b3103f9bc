# A throttled store stalled the rebuild at 0%

**Found by** an independent, model-run test.

**Symptom.** The store served 100 reads per second, and refused the others with 503. After 100 s it had served 10,054 reads, of only 401 of the 2,400 objects.

**Cause.** One failed read discarded the node's whole assignment of up to 256 objects, which then began again with 32 concurrent reads.

**Fix.** [One layer](store-errors.md) repeats the single read with a backoff, and lowers the number of concurrent reads.

**Test.** `rebuild_from_a_throttled_store_proceeds_at_its_rate`. On real processes the rebuild takes 24 s, which is the store's limit, with 2,403 served reads.

**Cost.** None measured.

# `submit` never completed over a slow uplink

**Found by** an independent, model-run test of the clients.

**Symptom.** At 768 kbit/s, a file of 20,000 rows failed after 63 s with 3,389 rows counted. The next run failed too, with another file.

**Cause.** Eight concurrent batches of 512 KiB shared the link, and reached the timeout of 20 s together. Retries kept that size, and each run starts with the unacknowledged reports of the previous one.

**Fix.** A batch that fails after at least 5 s divides the size of all later requests by 8, down to 8 KiB. A full batch that is answered within 500 ms doubles it again.

**Test.** `batches_shrink_until_they_fit_a_slow_uplink`.

**Cost.** Each run over such a link loses one or two timeouts. A hanging collector also causes a few smaller batches.

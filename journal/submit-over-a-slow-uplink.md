# `submit` never completed over a slow uplink

**Found by** an independent, model-run test of the clients.

**Symptom.** At 768 kbit/s, a file of 20,000 rows failed after 63 s with 3,389 rows counted. The next run failed too, with another file.

**Cause.** Eight concurrent batches of 512 KiB shared the link, and reached the timeout of 20 s together. Retries kept that size, and each run starts with the unacknowledged reports of the previous one.

**Fix.** A batch that fails after at least 5 s divides the size of all later requests by 8, down to 8 KiB. A full batch that is answered within 2 s doubles it again.
That limit was first 500 ms. A second model-run test showed that one failure then made a run four times slower if every response took 550 ms.

**Tests.** `batches_shrink_until_they_fit_a_slow_uplink` and `batches_grow_again_after_a_slow_failure_of_a_distant_collector`.

**Cost.** Each run over such a link loses one or two timeouts. A hanging collector also causes a few smaller batches.
They stay small for the rest of the run if every response takes over 2 s.

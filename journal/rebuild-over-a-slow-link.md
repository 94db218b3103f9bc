# A rebuild never finished over a slow link

**Found by** an independent, model-run test of the cluster.

**Symptom.** A node started with an empty disk behind a link of 20 Mbit/s, without any load. After 340 s it had received 811 MiB and stored 1 MiB.

**Cause.** The chunk size followed only `transfer_rate_mib_per_s`. The chunks of six shards needed 10 s, and a call times out after 5 s. Each late chunk was discarded, and its retry queued behind it.

**Fix.** A timeout divides a download's chunk size by 4, down to 16 KiB. A chunk that arrives within 1 s doubles it again. The request already had the size, so the sender is unchanged.
With real processes, the same rebuild then took 210 s, with 498 MiB received for 437 MiB stored.

**Tests.** `rebuild_finishes_over_a_link_on_which_a_full_chunk_times_out`.

**Cost.** After a lost frame, two chunks are smaller.

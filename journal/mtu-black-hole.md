# A node that received only small packets kept leading

**Found by** an independent, model-run test of the cluster.

**Symptom.** Packets above 1,500 bytes to one of three nodes were dropped, as after an MTU mismatch. Reports were acknowledged, but no value appeared.

**Cause.** Pings and heartbeats are small and have their own connection, so the node counted as up and kept its shards. The batches for them never arrived.

**Fix.** The transport turns this fault into a broken link, which forwarding, elections and `status` already handle. Each connection starts with 10 KiB of empty frames, which every release ignores.
When a bulk or transfer connection breaks, the control connection sends them again, and stalls behind them if the link drops large packets. Two failed dials of the bulk connection in a row end the control connection too.

A rule by which the leader resigns was rejected. It must tell a local fault from a saturated network, and a leader that also sends no large packet has no follower that is current enough for a transfer.
The probe judges nobody: it affects only its own link, and on a link that works it is just 10 KiB of data.

**Tests.** In `crates/transport/tests`: `link_that_drops_large_packets_delivers_no_small_frame` and `link_without_a_bulk_connection_delivers_no_control_frame`.

**Cost.** 10 KiB per connection. The sender probes, so a link from a node of 0.3.0 keeps the defect until that node is upgraded.

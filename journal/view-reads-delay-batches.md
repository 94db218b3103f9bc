# Listing the epochs stopped the relays' deliveries

**Found by** a review of the fix for [`last-closed` at a resumed node](last-closed-at-a-resumed-node.md), whose regression it was, and shown with real processes.

**Symptom.** A cluster had 4,000 metrics with 16 long attribute names each, and a client listed the epochs at its collector once per second. With 100 Mbit/s between the nodes, an upload counted after 1.9 s instead of 1.1 s.
With 20 Mbit/s, none counted within 60 s.

**Cause.** Each list read the whole metadata from the leader. A relay's batch shares that read, or waits for it.

**Fix.** The read of the revision also returns the metadata's version. A node reads the whole metadata only if its own is older.
Separate reads were rejected, because both responses use one connection.

**Tests.** `read_of_a_current_view_does_not_transfer_the_metadata`, and `fetched_view_has_the_close_that_the_node_has_missed` for an outdated node.

**Cost.** An outdated node needs a second round trip. Until the cluster version is 4, every read still has the whole metadata.

# A randomness replica on another service's data

Found by an independent, model-run test.

One of three replicas started on the `data/` of a trial. In about half of the runs both other replicas replaced their seed with the foreign one, so the epoch's committed key no longer existed.

**Cause.** Replicas merge their chains as a set, and the highest ID wins. Nothing tied a chain to a service.

| Option | Result |
|---|---|
| Refuse a second chain of generation 0 | A foreign service that was reseeded still wins |
| Require a shared chain | A replica that has missed a reseed shares none |
| Bind the state to `replica.key` | That key can be replaced while a replica is down |
| **Store the first chain's ID as the service's ID** | Chosen. Existing states have it already, unless they were reseeded. Those take their last chain's ID once all replicas have the same chains. |

A peer with another ID and no shared chain counts as down. A replica that has met only such a peer since its start serves nothing. An empty replica follows a verified peer, and waits if unverified peers differ.

At first the ID had no generation. An independent, model-run test then restored a copy from before a reseed by the earlier release: one service had two IDs, and a restart stopped both replicas.
A state whose chains are all of a lower generation than the other's ID now counts as its past. Its own seeds are superseded, so merging them changes nothing.

**Tests.** `services.rs` in the tests of the replica.

**What remains.** A foreign state that an earlier release has reseeded to a higher generation than any of this service looks like a missed reseed, so it is merged as before.

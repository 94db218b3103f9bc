# Relay zones

**Found by** an independent, model-run test on real machines.

**Problem.** The ring was sorted by name. With six relays named by zone, the loss of one zone destroyed 15,462 of 100,000 confirmed reports, and a healthy relay refused all uploads,
because both of its successors were gone.

Three rules depend on which relays are peers. A file is on two peers. A close waits while two peers are both missing. An epoch is marked if two peers lose their disks.
So a lost zone is harmless exactly if no two of its relays are peers.

## Choosing the successors

| Option | Result |
|---|---|
| Skip the writer's zone in the sorted ring | A file's two successors are then no peers, so the first cannot copy it to the second while the writer is down |
| Interleave the zones, and take the next two | Right for even zones. In `a,a,a,b,c`, some three consecutive relays include two of `a`. |
| **Interleave, take the next relay of each unused zone, and make all three holders peers** | Right for any sizes of three or more zones. Even zones keep four peers per relay. |

Each zone's relays are spread evenly around the ring. Taking the zones in turn would leave the surplus of a large zone in one run, whose copies all go to one relay.
A small zone still stores more than its share. A relay without a zone is a zone of its own, so a fleet without zones keeps its ring, and stored log entries yield the same pairs.

**Two zones are refused.** After the loss of one, the other's relays must copy to each other to keep accepting. Either they are peers all the time, and the loss of their zone blocks the close,
or the cluster must commit that change first, and uploads stop while it is down too. The nodes need three zones anyway. A fleet that shrinks to two zones sends its first copy across them,
keeps accepting, and raises `relay_zone_dependency`.

**The default.** Host names say nothing reliable about zones, and requiring them would break existing commands. Up to three relays in three zones need none. With more,
`init` prints a notice, and `status` has `relay_zones_missing` if the nodes have zones. Relays that share one of three or more hosts get the host as their zone.

## Pairs of earlier rings

A pair used to last until the next epoch had closed, up to two weeks. Relays that were neighbors for a second while a fleet started therefore blocked a close and marked two empty epochs.
It would also have undone the zones, because any two relays of one zone may be the first to join.

| Option | Result |
|---|---|
| Commit a pair before its first copy | The first upload after each change of the ring would wait for the cluster |
| Each relay reports the peers with which it shares files | At a quiet relay, that shows a collector when a client uploads |
| **The directive names the former peers, and the relay reports those with which it shares no file** | The answer changes once, when the last shared file is delivered |

The cluster drops a pair once both relays have said so for the current metadata version, with synchronized disks and that directive saved. A file counts as shared if its header names the peer,
or the peer may hold it. A copy that is still in flight cannot be forgotten: a relay counts only the copies on its peers, and makes another.

**Limit.** A repeated upload waits for up to 17 hours, so a fleet that gets zones can keep a pair within one zone for that long. `relay_zone_dependency` names it.

**Tests.** `relay_ring.rs` checks 864 layouts. `directed_tests/relay_zones.rs` destroys a zone in the simulation, `run_seeds --relay-zones` draws the faults of whole zones,
and `checker/scenarios/test_relay_zones.py` destroys one on real processes.

# Anonymous session tokens

This feature is [withdrawn](withdrawn-features.md). Commit `bdba765a` has its code.

## Problem

The threshold counts clients, but anyone can be any number of them. One address may send 8.6 million envelopes a day and evaluate guesses at 10 per second after a burst of 262,144, and
a party with many addresses multiplies both. The goal was a quota per enrollment that holds on all relays together, links nothing, and adds at most 110 µs and 300 B to a session.

## The library

| Option | Result |
|---|---|
| `privacypass` 0.2.0-pre.4 on both sides | Issuing took 96, 118 and 148 µs per token in batches of 16, and redeeming 49, 62 and 83 µs (three runs beside a test suite). Even the best run exceeds the budget. It also needs P-384, blind RSA and `nom` in the client, draws from the system's generator instead of the core's, and did not compile without pinning `rsa` to a release candidate. |
| `voprf` 0.5 | It would add second versions of `curve25519-dalek`, `sha2` and `rand` to the client, and has an advisory |
| The [check element](check-element.md) instead of a proof | No new client code, and a cheaper issuer, but it is not Privacy Pass |
| **`voprf-ng`, on which `privacypass` is built, in the Rust client; `@noble/curves` in TypeScript; the replicas' RFC 9497 evaluator in the servers** | Chosen. The libraries blind, verify the proof and finalize. We write only the framing. |

`privacypass` wrote the test vectors: its request equals ours byte for byte, and each side finalizes the other's response.

The short form of a token drops the 64 bytes that a server can derive, half of the nonce and three quarters of the authenticator. A session shows its token twice, so the RFC's 162 bytes alone would be 432 in base64.

## Spending once

| Option | Why not |
|---|---|
| A token is issued for one relay | Clients reach relays through shared DNS names and fail over, so each would need a full batch per relay, and so would an attacker have |
| The spend is stored with the upload's two copies, and announced to the others afterwards | No round trip, but the same token sent to all relays at once works on each. The race in `one_enrollment_is_held_to_its_quota_on_all_relays_together` is that case. |
| The first evaluation leases the token to a relay, which then takes the upload without asking | It moves the round trip off the confirmation path. But each failover then needs a new token, so an overload would use up the tokens of honest clients. |
| The cluster keeps the spent set | It would learn each session's time, and relays must confirm during its outage |
| **Two home relays by rendezvous hashing each record the digest of the first request** | Chosen. It costs a round trip, but only with tokens on, and it needs no leader, replication or repair. |

A home that is down is replaced by the next relay in the token's order. Any two pairs "first two that answer" intersect unless two relays fail, which is the spool's own limit. A majority of three homes
would also hold during a partition, but after the loss of one zone in three it would refuse a quarter of all tokens.

Evaluations are blinded again for each attempt, so they have no digest to recognize. A server claims the token with a random lease instead, and counts the elements in memory. A restart forgets the lease, which leaves the token spent.

The issuer's quota is the same kind of record: the first request of a subject and an epoch. So one ledger serves all three roles.

## The key

With one key and the epoch in the challenge, a client could have each week's batch issued for one later week. A key per epoch without end would need the cluster to poll the issuer, or a list that runs out. So the epochs use 256 keys
in turn, and the cluster signs them once. Stockpiling gains one batch in five years.

The signed keys are a document of their own, which the issuer serves. In the relays' document they would break the clients of 0.3, whose format has no room, and add about 100 bytes to every session. The relays need not pin that document:
they verify tokens under the one seed, and the collectors never see a token.

## Wrong guesses

- We first wrote the claims to their file every 20 ms, expecting the upload's own commit to take longer. On a fast disk it does not, and a replica that was killed right after an evaluation gave the token's 2,048 evaluations again. An answer now waits for the write, though not for the fsync.
- We expected a spent token to accept its first upload again at any relay, whatever else was tried. A second upload that is refused can still be recorded by a substitute home, which then refuses the first. Only a client that spends twice meets that.
- A prefetch first went before any session, and sessions waited for their token in `counted` too. A client that ran for a minute once a week then delivered 1 to 6 of 12 reports, because each run began with an issuance. Now a prefetch needs an earlier session of the same epoch, and `counted` never waits. A client that skips whole epochs still cannot both obtain and spend a token in one short run; batches for more epochs ahead would fix that, at the cost of a slower revocation.
- Returning a token to the stock after a failed connect looked sufficient against outages. Browsers cannot tell a failed connect, and overloads do show the token, so one rule paces the tokens instead.

## Measurements

`measure_token_cost` runs 20,000 sessions of one evaluation and one upload against three relays with TLS, at 2,000 per second, alternately with tokens off and required. The load generator and all servers share four cores.

| Run | 1 | 2 | 3 |
|---|---|---|---|
| The relays' µs per session, off | 147 | 141 | 144 |
| Required | 303 | 302 | 274 |
| Bytes per session that tokens add | 360 | 411 | 364 |
| The issuer's µs per batch of 16, with and without a handshake | 1,568 and 960 | 1,712 and 944 | 1,472 and 928 |

**Both budgets are missed.** A client with 8 sessions and one batch per epoch adds about 350 µs and 1,300 bytes per session. If it used all 16 tokens and the issuer's handshake were free, that would be 210 µs and 550 bytes.

| Part | Share |
|---|---|
| Verifying the token, once per session | About 48 µs by the profile. The lanes could batch the multiplication, but have no hash to the group. |
| Two claims at two homes | About 100 µs at this rate. Most of it is probably the fixed cost of 100 requests per second and peer, and of 200 writes, which a busier relay divides among more sessions. We did not measure a higher rate. |
| Issuing | The issuer served one request at a time, so each paid for its own fsync and wake-ups. We did not measure it under load. |
| Bytes | 102 for showing the token twice, about 280 between the relays, and 906 for an eighth of an issuance, of which 560 are its handshake. Issuing through a relay's connection would save that handshake, but show the relay who the client is. |

Batches of 25 ms and writes every 15 ms, instead of 10 and 5, added 105 µs to a session in one run. They also add up to 25 ms to each evaluation and upload, and the issuer's batches cost 1,100 to 1,330 µs, so we kept the shorter intervals.

With tokens off, the same sessions took 157, 156 and 144 µs. A build without the token code in the relay's routes took 158, 160 and 154 µs in alternate runs.

The stripped C library grew from 1,969,208 to 2,065,400 bytes.

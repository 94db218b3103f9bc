# Retrying an upload

## Problem

In 0.2.0 a client sent an upload to a second relay after 600 ms without a receipt, and after any failure. Both relays could store it. Its reports then
reached the collector twice, and in a quiet period they were the only duplicates, which linked them. Hedges also added load to relays that were slow because of load.

The client took six statuses as proof that nothing was stored, although a proxy answers 503 too. The load generator had its own copy of the rules, which took every status as such proof.

## Decisions

**Only a problem type proves a refusal.** Matching the English `detail`, as clients did for collectors, freezes the messages. A server of 0.2.0 sets no type, so
its refusals count as unknown outcomes, which costs a retry and loses nothing.

**No hedge, and one retry at the same relay.** Only that relay can recognize the upload. Retrying there without limit would hold the reports until a dead
relay returns, so the client then moves on. With the 30 s request timeout, a relay that freezes during an upload costs 61 s instead of 0.6 s. Nobody waits for it.

**The retry has `repeat` set.** The plan was to send identical bytes. But the relay may have restarted or forgotten the receipt, and one URL may name several relays. It then stores
a second copy, and without the flag delivers it within the normal delay. The receipt does not cover the flag, so a relay that remembers it still drops the copy. The price
is a longer delay if the first attempt never arrived.

**A later session resumes one upload per epoch.** Equal envelopes let the relay link two sessions, hence the limit. The envelopes are saved before each attempt, which makes version 3 of the Rust
state. Saving only their seed would be smaller, but a release with other padding would derive other bytes from it, and WebCrypto takes no seed.
The TypeScript state stays at version 2, because its new members are optional and tabs of two releases share one store.

**Other repeats prefer the same relay too.** In the linking model, a repeat on the next day is about 3 times harder to link at the first copy's relay than at a random one of 3, and 20 times
with 30 relays. The preference applies to the hedged request for the configuration. Applied to the upload, it would let a frozen relay take every short session.

**One implementation.** `failover.rs` has the rules without I/O, and both the client and the load generator call it. Its selection is deterministic between shuffles:
a random choice at each poll would change the saved relay, and so cause a save at each poll.

**Each client has its own order of servers.** With "the next URL", all clients of a failed randomness replica moved to one other.

**But an upload with an unknown outcome goes to the next URL.** The collector sees which two relays delivered a duplicate. With a random second relay, the linking model gives 211 guesses at 3 relays and 16 at 30.
With a fixed one it gives 411 at both. Behind one shared name a client cannot choose, and relays cannot make up for it: any relay may get the retry, so each would have to ask all others.

**So a name has one relay, and a relay may have many names.** Capacity is added by moving names. The model's rows for listed relays then apply, without new code.

| Option | Result |
|---|---|
| A longer spread for repeats | The first copy alone leaves 590 guesses (1% of 59,000), and the second relay's identity divides that by the number of relays. No spread exceeds 20 guesses at 30 relays. |
| One pool for all repeats | Its relay's work grows with the fleet, it gets every retry of an outage, and all relays become its neighbors for the close |
| A balancer that hashes the client's address | Helps only while the address stays the same |
| **30 names, assigned in turn** | 411 and 258 guesses. With one of 3 relays down, 3% of the sessions draw three of its names and back off; with it frozen, 10% hedge to it. If the relay count does not divide 30, the last name's duplicates form a smaller set. |

# Agreeing on epoch keys and destroying them

## Problem

Three failures pull in different directions. Two keys in one epoch split a value's shares. A key that survives its epoch lets its holder test
guesses against old reports. A key destroyed early stops all new reporting for the rest of the week. The choices below were made by reasoning
and checked by simulation, not by benchmarks.

## When an epoch ends

| Option | Flaw |
|---|---|
| The wall clock | One jump destroys the key. |
| Monotonic time, anchored to the wall clock at start if that lies in the stored epoch | A clock five days ahead passes that check, and the key dies five days early. |
| The minimum of two wall clocks | A clock a week behind keeps the key for an extra week. |
| A lower bound that peers only ever raise | It follows the fastest oscillator, and never recovers from a period in which two clocks were wrong. |
| **The median of the monotonic estimate, the own wall clock and a peer's** | Two wrong sources win, so [destruction also waits](replica-clocks-ahead.md). |

The estimate is saved every 10 s and stands still while the process is down, so on its own it can only be late. For a replica without peers that
would turn each restart into a permanent lag. It therefore trusts a gap of up to five minutes, and needs the operator beyond that.

A replica listed in its own `peer_urls` would confirm its own clock. Polls carry a random instance ID, and a replica refuses its own.

## Overwriting the seed

The project's usual write-and-rename leaves the old seed in a freed block, and a crash can leave a temporary file. The state file instead has two
checksummed copies that are overwritten in place, one after the other. That also needs no free space and repairs a flipped bit. The replica answers
410 only once both copies are durable, because clients that hold their reports rely on the key being gone.

## Copying state to a new replica

Encrypting under a shared static key is simplest, but recorded traffic plus the key file would then yield ended keys. Mutual TLS solves that at the
price of a second certificate authority with expiry dates. One Noise `NNpsk0` handshake per request needs one 32-byte secret and gives a forward-secret
response that is bound to its request. Its first message is replayable, so replicas only pull, and operator commands are idempotent and carry no seed.

## Generating the first seed

`init` used to write the seed into every replica's directory. With `--hosts`, the original stayed on the administration machine unless the operator
deleted it, and the ratchet derives every later key from it. One forgotten step thus meant that no key was ever destroyed.

| Option | Flaw |
|---|---|
| Reseed automatically after the first start | The copy still yields the first epoch's key. |
| Each replica generates a seed, and the highest chain wins | Replicas that cannot reach each other serve different keys. |
| Any replica generates one when all are empty | The loss of all disks looks like a first start, and silently gives an epoch a second key. |
| **A marker file lets one replica generate it, once every peer has answered without a seed** | The first start needs all replicas. |

The replica removes the marker before it serves. A replica that is redeployed with the marker copies the seed from a peer, or waits for one that is
down. A one-machine `init` still writes the seed, because its replicas overwrite those same files.

## Reseeding without consensus

Seeds form a set of chains, and the highest-numbered chain that has started wins, so merging is a union. Ordering by start epoch was the first idea, and
wrong: a leaked seed that is pending for epoch 103 would displace the replacement that starts at 101. A replica that is cut off for the whole time
between a reseed and its epoch would still serve the old key. So the command requires every replica unless forced, and a starting replica polls its peers
before it serves.

## Check

`crates/randomness/src/replica/tests/` runs the production code on virtual clocks and in-memory disks. Besides the cases above, it cuts the power at each
step of the overwrite, tries every 32-byte window of the disk as a seed, and runs 40 seeds of 60 random crashes, clock jumps, and empty or old disks.

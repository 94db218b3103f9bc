# Steady calls stopped a client from ever sending

**Found by** an independent, model-run test.

**Symptom.** An application called `add` 60 times a second on a disk with 15 ms per fsync. No request left while the calls lasted, and the previous epoch's total expired: 0 of 6 clients were published. It made 2,700 fsyncs in 43 s, and `disable` on another thread never returned.
Likewise, a running client that recorded into a full queue 500 times a second published nothing in 40 s.

**Cause.** The core starts a request only once its state is saved, and the calls that had arrived during a save were applied before the next poll. In the second case each refused call was an event, and events preceded requests.

**Fix.** The Rust and the C client poll again after a save before they apply those calls. That poll gets a time that is not after the waiting calls, so that none misses its period. Refused calls are [no longer events](refused-queued-calls.md) of the Rust client.
Exempting only changes of totals in the core would have left the same loop for `record`.

**Tests.** `calls_during_every_save_do_not_block_a_delivery`, for Rust and for C.

**Cost.** A C call during a save returns before it is applied, so a full queue is then reported by `FAILED`.

**A gap,** found by an independent, model-run test of this fix. An event loop that also polled during its save still made 790 saves and no request in 20 s, because that poll applied the calls. It no longer does, and the C test polls there too.

# A hanging randomness replica delays sealed reports

**Found by** an independent, model-run test of the clients.

**Symptom.** While replicas hung, sessions of 10 s did not send reports that were already sealed, and those were dropped at the close.

**Cause.** The preparation of measurements precedes sending, and has the transport's timeout of 30 s. Without relays it has no hedge.

**Attempt.** Commit `d469084` sent sealed reports beside a slow replica request, which delivered them. It was reverted, because an independent, model-run test found three regressions:

- A slow concurrent report blocked the next step of the preparation, so a new single value expired.
- In TypeScript, two requests to a hanging collector each selected the next URL, which led back to that collector.
- On a slow link, a concurrent upload took the relay for frozen, and was repeated at a second relay.

**Second attempt.** Commit `aaacf85` aborted a replica request after 5 s if a sealed report was due, sent the report, and repeated the request. It was reverted too, after another such test:

- Each Oblivious HTTP report left within 0.15 s of a request from the client's own address (24 of 24 in Rust, 6 of 6 in TypeScript). In Rust, consecutive reports also arrived 5 s apart, which linked them.
- With one replica that took 6 s and one that hung, the repeated request went to the hanging one. New measurements missed a session of 20 s in 4 of 4 cases, which had taken 12 s.
- With mixing relays, replicas that took 6 s and a frozen relay, the upload replaced an evaluation that would have succeeded, so the session obtained no randomness.

Sending sealed reports before the preparation was rejected. A hanging collector or relay would then block the preparation although the replicas are healthy, and every session with a refused upload would have two.

## Two queues

The requests that prepare measurements and those that deliver reports now have a queue each, in the Rust core and in TypeScript. Each rule answers one of the failures above.

| Rule | Failure that it prevents |
|---|---|
| A delivery waits for a request of the evaluation queue, but only for a random 2 to 5 s. With healthy replicas, the order of requests is thus unchanged. | A report at a fixed offset from a request that shows the client's address |
| Only the report that has waited longest leaves then. The others draw new delays, and no further wait starts while that request hangs. | Reports that arrive together, or 5 s apart |
| No delivery aborts a request, and the evaluation queue does not wait for a delivery that has overtaken it | Repeated evaluations, and expired single values |
| A failure selects the server after the one that failed, not after the selected one | Two failures that lead back to the hanging collector |
| No upload starts while the relay owes the answer to an evaluation, or without a sealed report | Duplicates at two relays, and a second upload in an ordinary session |

Without mixing relays, a report is sealed when it leaves. None overtakes while a measurement is assigned to an epoch that has closed by the local clock, because the awaited announcement would move it to the current one.

Concurrency needed one more check in Rust. An announcement can drop a report that is in flight, and its late answer then removed the metric's next measurement. An answer now applies only to the report that was sent.

**Tests.** `hanging_replicas.rs` and `hanging-replicas.test.ts`. In 24 profiles each, the report follows the hanging request by a delay that varies by over a second. The tests of the two attempts' regressions still pass;
that of TypeScript now expects the sealed report before the slow evaluation's answer.

**Cost.** A session with a sealed report and replicas that take over 2 s can have two uploads. It already had two when it resumed an upload.
With healthy replicas, a client without mixing relays still sends one overdue report right after the first requests of a start.

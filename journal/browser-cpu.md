# The CPU time of a week in a browser

## Problem

A week of 194 single values took 7 to 10 s of CPU in Chromium, with tasks of up to 160 ms. The target is 2 s, in tasks under 50 ms.
`test/cpu.measure.ts` has seven starts against a real cluster, each of which opens the client, records all metrics and flushes. It reads the CPU time of the renderer process, so it omits the browser's storage and network processes.

## Where the time went

| Part | Cause | Change |
|---|---|---|
| An evaluation, 12 ms per prefix | Four multiplications with a variable base, at 2.3 ms each | Additive blinding makes two of them fixed-base, at 51 additions. The two weighted sums share their doublings, at 47 additions per element. From the operations' times, a prefix now takes about 2.5 ms. |
| A burst of calls | One transaction each | Calls that arrive before a transaction has read the state share it |
| A redundant value, 4 to 7 ms | A transaction that read, hashed, parsed and hashed the state to write nothing | The result of the latest update decides. An opt-out since then still discards the value. |
| Every transaction | SHA-256 in JavaScript, twice | The latest valid text is remembered |
| Long tasks | A batch of 128 was blinded in one task, and 194 reports were sealed in one transaction | The thread is yielded every 8 ms. Reports are sealed in a copy of the state first, and the transaction takes those whose shares are still right. |

Additive blinding is unsafe if a server may answer under another key, because the output then depends on the blind. The check element excludes that before anything is unblinded.

Yielding had a side effect: the timer of a hedge could fire during the client's own computation, and a hedge shows the client's address to a replica. The first batch is now blinded before the timer starts, and a hedge waits for a verification in progress.

## Measurements

Seconds of CPU on a 32-core VM that was busy with builds. The first and last rows are two alternating runs each, and the middle row is one earlier run that omits `Client.open`.

| Version | 1 attribute, in a burst | 1 attribute, each call awaited | 3 attributes, in a burst | 3 attributes, each call awaited |
|---|---|---|---|---|
| Release 0.3.1 | 9.7, 7.1 | 7.2, 7.3 | | |
| Evaluation, shared transactions and slices | 1.8 | 6.4 | 2.6 | 10.2 |
| Also redundant values and checksums | 1.3, 1.2 | 1.6, 1.7 | 2.0, 1.9 | 2.4, 2.2 |

The guess was that cryptography dominated. With one attribute it was a tenth: the six starts that had nothing to send took five sixths of the time.

Release 0.3.1 had six tasks above 50 ms in each run. Two of the eight last runs had one, of 66 and 80 ms, at a load average of 63. In a trace of four further runs, the longest task used 17 ms of CPU and lasted up to 42 ms, so preemption is the likely cause.

## What remains

The first start takes 0.6 s with one attribute, and each further prefix about 1.4 ms, nearly all in `bigint` arithmetic. Awaiting each of 194 calls adds 0.4 s, because each rewrites the state.
A later start takes 0.1 s, for the definitions' digests and one session.

# Retries on time while one relay is missing

## Problem

A retry waited for up to 17 hours whenever any relay was down or had restarted, which is the usual cause of a retry. A model-run reading of the history found it, and an independent, model-run test showed it on real processes.
[The first fix](retries-beside-a-missing-relay.md) was withdrawn, because it could store an upload twice with the normal delay.

So the invariant came first: **at most one commit of an upload has the normal delay.** `JournalObserver` reads every journal that any relay writes, and the simulation and `retries.rs` of the spool's tests assert it on those bytes.

## Design

This is a consensus on one value, in which storing needs two relays and a lookup needs all but one, so that the two sets meet.

| Rule | Reason |
|---|---|
| The writer stores a commit only after a successor has | No disk then has an upload of which only its writer knows, or that a successor has refused |
| A commit names its uploads, and both relays remember them | Either may be the missing one |
| A denial is saved before the answer, and refuses a commit with a lower ballot | The first attempt can wait in a paused relay. Ballots order two lookups of one upload. |
| A stored commit is delivered, even if it has failed | Its retry cannot be a first copy any more |
| A restarted relay gets its last fingerprints from its neighbors' memory, and ends its former process's appends | Saving them first would cost further fsyncs |
| A successor that a lookup finds with an unconfirmed copy sends it to the other successor, and then confirms it | The retry would otherwise be a duplicate. The wait for witnesses has made that common. |
| A writer asks its successor whether a failed commit has arrived | It could otherwise never deny those uploads |

## Options

Only the last row was built.

| Option | Result |
|---|---|
| Parallel writes, and a restarted writer drops the end that both successors lack | It needs both successors to decide, and erases on their word. The mirrored case remains: the successor has a commit that the writer has lost, and is the missing relay later. |
| Fingerprints inside the journal | A new file format, and the writer still lacks a commit that it has sent but not stored |
| Save the fingerprints on both relays before the commit | Four fsyncs in a row. A crash in between leaves a fingerprint without a copy, so exactly the uploads that a crash interrupts would be late. |
| Refuse the retry of an unconfirmed copy until the takeover | No duplicate, but the client waits for at least 30 s |
| Successor first, fingerprints in memory until both have saved them | Chosen. Two neighbors that crash together lose their last seconds. They notice that, and deny nothing from before. |

## What the tests found

The seeded tests run clients beside crashes, power losses, pauses, lost answers and broken links.

| Finding | Found by | Fix |
|---|---|---|
| The faulty relay itself took retries, got no answers, and delayed them | Seeded test | It repeats the lookup for 2.5 s, and refuses the upload if no successor answers |
| A failed commit, and much later another relay down, made a retry late | Seeded test | The last rule above |
| A relay that had restarted just before its neighbor vouched for a log that it had not recovered: 54 uploads twice | Seeded test, after a change of timing | It keeps a neighbor's coverage only after its own recovery |
| A retry in the socket of a paused relay is older than its stated age | The same run | The age includes the pause |
| A new successor or disk had no denials: 7 of 8 uploads twice | Independent, model-run test | The recovery includes the denials of the last 10 minutes |
| A start with the clock in an earlier hour skipped the newest receipts: 8 of 8 twice | Independent, model-run test | Such files are loaded, and a step of over 6 hours ends the coverage |
| A relay that had started while the cluster was down knew no relay to ask, and took its own denial for that of all but one, because its `peer_urls` had one entry | Random run of the simulation | It asks its neighbors, and needs a directive before it accepts denials |
| A commit timed out in its wait for the witnesses, the next one was confirmed, and the writer forgot the first | Seeded test, 1 of 23 new seeds | It records such uploads at the timeout |
| A restarted relay took a commit for one that had never arrived, although one of its two segments of that journal had it | Seeded test, 1 of 861 new seeds | It checks the inputs of every segment |
| With 900 ms per write, serial writes refused uploads. I had expected only a longer wait. | Existing test | The flight window and the timeouts count each write separately, and the next commit is sent during the local write |
| A relay on a slow link shed no load in 4 of 12 seeds | Existing test | It waited for the poll of one particular neighbor, which was stuck behind its own commits. Any two faster neighbors now suffice. |

After the last fix, 390 new seeds of the invariant pass. The two defects before it took 23 and 861 seeds to show, so more may remain.

The three counterexamples to the first fix, and four related cases, deliver no upload twice on real processes (one run each).

## Results

Three relays with the default delay took 3,050 uploads, of which 375 were retried. Each relay was killed and restarted in turn, and one was then killed for good.
Every envelope reached the collector once. The last arrived 480 s after its receipt, and the last of a retry after 476 s.

The fuzz target `spool_file`, with the new messages, ran 3.9 million inputs in 5 minutes without a failure.

A rolling upgrade under load lost none of 4,039 uploads from 0.4.0-dev, and none of 4,574 from 0.3.1. Retries are late during it, because those releases keep no fingerprints of copies: 18 of 77, and 200 of 270.

## Cost

| What | Before | After | How |
|---|---|---|---|
| The spools' CPU time per report | 5.4, 6.2 and 5.8 µs | 6.2, 7.8 and 7.0 µs | `spool_benchmark 20 30000 8` at `6c99e345` and `3d72c397`, alternately, in the dev profile on a busy machine. That is about 30 µs more per upload. |
| Median wait for a receipt | 25 ms | 25 ms | The same runs, before the witnesses existed |
| Longest wait with 900 ms per write | 1.8 s | 4.4 s | The spool's tests, in virtual time |
| Bytes per upload | | 10 more between relays, and 9 on the successor's disk | Computed |
| Memory per upload, for two days | 8 B | 16 B | Computed. Both relays also keep 9 B for 15 s. The limit per relay and epoch doubles to 512 MiB. |

A lookup costs each relay one fsync, which its uploads share. A seized disk has about twice as many fingerprints, and none in a new form.

## What remains

- With two relays missing, or reports that were encrypted again, [a retry stays late](withheld-receipts.md).
- By reasoning, an earlier attempt can still pass a successor that is new or has lost its disk: in the round trip before its recovery, or if the attempt is over 10 minutes late. Its relay must have missed the lookup too.
- `RETRY_SEEDS=1042..1043` makes one retry late in `every_retry_is_on_time_after_one_fault_at_a_time`, the first of 43 new seeds. Three attempts of the upload overlap, and a successor crashes during its commit.
  A relay then reports a copy that is never delivered. Why it does is not diagnosed. A seed reproduces only with the code that ran it.
- A fingerprint file has no checksum. Damage to it, and the loss of the other holder, can cause a wrong denial.

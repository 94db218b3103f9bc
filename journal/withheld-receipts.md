# Withholding the receipt of an upload that will be late (not adopted)

## Problem

A value must appear within 10 minutes of its receipts. Two kinds of upload wait longer for their privacy: those of a relay with [few sources](sources-at-the-limit.md), and [retries that may be duplicates](retries-beside-a-missing-relay.md).
A model-run reading of the history noted that the promise starts at the receipt, and that a relay need not give one yet. That is acceptable only if no client then drops a report, or misreports one that counts.

## The attempt

`experiments/withheld-receipts.patch` runs the production clients and spools in the simulation, with a `max_delay` of 8 s and 5 as `min_sources`.
200 clients upload in a busy minute. Then 40 upload twice each, one at a time, as in a grace period. Each client has a session of 10 s every 5 minutes until the close. Each option ran once.

| With few sources, the relay | Counted, of 280 | Counted without a receipt | Delivered twice | Uploads encrypted again |
|---|---|---|---|---|
| Confirms and delays, as released | 280 | 0 | 0 | 0 |
| Refuses, and counts refused attempts as sources | 200 | 0 | 0 | 0 |
| Stores the upload, and answers 500 until its delivery is within `max_delay` | 280 | 40 | 39 | 89 |

**A refusal loses reports.** Clients become rarer until the close, so the last ones never meet enough others.

**A withheld receipt links them.** The client's session ends before the wait does. It resumes one upload per epoch, and encrypts the next one again, which no relay can recognize. It also tells its application that counted reports are unconfirmed.
And no value appears any sooner: only the start of the promise moves.

## The same for retries

These were reasoned, not run.

| Case | Why withholding fails |
|---|---|
| Two relays are missing | They may never return, or return without their fingerprints. The client then gets no receipt until the close, and a report that no relay has is lost. A wait of 2.5 s is kept, which covers a restart and a lost connection. |
| The client has encrypted its reports again | No relay can ever tell, so the receipt would wait for 17 hours, with the same effects as above |
| The client never encrypts again | Equal envelopes let a relay link any number of its sessions, and so its addresses. The limit of one per epoch stays. |

Clients now [encrypt again less often](reports-encrypted-again.md).

## Decision

Hiding an upload among 100 networks that do not upload within 10 minutes contradicts delivering it in that time. So does hiding a possible duplicate among those of a day. The privacy stays, and the README lists both delays.

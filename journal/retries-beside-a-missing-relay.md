# Retries while one relay is missing: the first attempt

The rule below was built in commit `f156d18d`, and [is withdrawn](#why-it-is-withdrawn). [A second design](durable-denials.md) has fixed the bug.

Found by a model-run reading of the history, and shown on real processes by an independent, model-run test.

A retry left within `max_delay` only if [every relay denied](receipt-lookup.md) its first attempt. But the usual cause of a retry is a relay that has failed. While any relay was down or had restarted, confirmed retries waited for up to 17 hours, against the promised 10 minutes.

## The rule

A relay confirms nothing without a copy on a successor. So if no other relay has had a copy of an upload, the missing relay has not confirmed it. Each commit now names its uploads to the successor, with 9 bytes each.
If the lookup lacks exactly one answer, a second round asks all others for such a copy, and *claims* the upload where there is none. It needs no knowledge of the ring, so a collector that hides one relay gains nothing.

If a successor has the copy, nothing changes: the takeover delivers it on time, and the retry is spread like any duplicate.

The missing relay can still have the first attempt, and two copies within `max_delay` would link the client's reports:

| Where | What happens |
|---|---|
| In a socket or a queue | Its successor answers the commit with the claimed uploads. The writer leaves them out of its segment, and gives no receipt for them. |
| Only on its own disk | After its start, it mixes the part of a journal that a successor has had. The rest leaves like a repeat, if all successors are intact. |

## Options

| Option | Result |
|---|---|
| Store the receipts inside the commit, on both disks | It would also survive two restarts. It needs a new file format, and a rule for when a match proves two copies. Not built. |
| A match on the successor gives the receipt | With the writer down, that copy may be the only one |
| The successor refuses a commit with a claimed upload | The other uploads of that commit fail, and their retries are then late |
| The claim is part of the first round | A slow writer answers "pending", so the retry becomes a repeat, and its first attempt would be left out too |
| Drop the unconfirmed end of a journal | A wrong verdict would lose confirmed uploads. Delaying it costs only time. |
| Remove the claimed envelopes from the writer's batches | A peer's release counts envelopes by their index in the journal, and would then have skipped confirmed ones |

No rule here gives a receipt or erases a file, so a defect can delay or duplicate an upload. The exception is the upload that is left out, and it gets no receipt.

## Results

On real processes with a `max_delay` of 6 s, the value of 50 retries appeared 5.8 s after the last receipt, both with a relay down and after its restart. Before, 5 to 8 of them arrived within 18 s.

**Cost.** A second set of fingerprints in each relay's memory, as large as the first. A retry beside a missing relay takes one more round trip. Neither was measured.

Retries stayed late after two restarts, after a commit whose answer was lost, and if the client had encrypted them again.

## Why it is withdrawn

An independent, model-run test made both copies of an upload leave within `max_delay`, which links a client's reports:

| Trigger | Uploads that arrived twice | Cause |
|---|---|---|
| A relay's links stall for under 5 s after its own lookup, and another relay claims the next retry | 3 to 5 of 8 | The first relay takes any claim for its own |
| A paused relay of release 0.4.0-dev resumes | 7 of 8 | Its commits name no uploads, so no successor can tell it of the claim |
| A paused relay resumes, and restarts or is taken over within 2 s | 7 of 8 | The uploads to leave out are only in its memory |

The first two have small fixes. The third needs a claim that is durable, and that makes the successor refuse the late copy, which is the first option above.
A delay is better than a link, so the rule was removed.

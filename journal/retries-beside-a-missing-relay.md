# Retries while one relay is missing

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

Tests: `retries_are_delivered_within_ten_minutes_of_the_failure_of_one_relay` with the default delay, and `lookup.rs` in the spool's tests. Without faults of the relays, the simulation now requires the normal delay of every retry that states its age.

**Cost.** A second set of fingerprints in each relay's memory, as large as the first. A retry beside a missing relay takes one more round trip. Neither was measured.

## What remains

- Two relays that have restarted since a minute before the first attempt count as two missing answers: `known_issue_retry_is_late_after_two_relays_have_restarted_in_turn`.
- A commit that a successor has stored, but whose answer was lost, is released by its writer, and the retry waits: `known_issue_retry_is_late_if_the_answers_to_its_first_commit_were_lost`.
- An upload that its client has encrypted again states no age, and waits. It can contain new reports too.
- A successor that takes over a journal within its 2 s also delivers the uploads that the writer would have left out.

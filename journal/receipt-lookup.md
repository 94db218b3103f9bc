# Asking the other relays for a receipt

## Problem

A retry at another relay was stored twice, and its duplicates link its reports. To hide them, every upload with `repeat` waited up to 17 hours, also if its first attempt had never arrived.

## The lookup

A relay asks all others about a repeated upload that it does not know. One round is in flight, and takes all uploads that wait, so the requests do not grow with the rate.

| Highest answer | Result |
|---|---|
| A relay has confirmed it | The client gets the receipt, and nothing is stored. This also works for clients of 0.3.1. |
| A relay may have stored it, or does not answer within 1 s | A repeat, as before |
| All deny it | A first copy |

**When may a relay deny?** Its receipts are not enough. A commit that timed out may be on a disk without a receipt, and a crash loses the receipts of the last second. So a relay also remembers the unknown outcomes, and
the client states the age of its first attempt. A relay denies only if its process is older than that age plus a minute, no relay has been removed since, and it has not dropped a receipt of that time for lack of space.
A bare "under two days" would have needed two days without a restart of any relay, or a durable record before each commit.

The age is also the client's statement that no report of the upload was sent in other bytes. It is rounded up to a power of two, so it does not point at a session. It is a query parameter, which a relay of 0.3.1 ignores; a new value of the flag would be refused, and a header would cost a browser a preflight.

**The first attempt may still be on its way.** The plan was that a denial promises to refuse it. Instead the relay treats it as a repeat for ten minutes, which reuses the lookup and refuses nothing. Two lookups of one upload see each other, and both end as repeats.

**A collector names the relays, and could omit the one with the first copy.** So a first copy needs at least as many denials as `peer_urls` has entries.

## What remains

The first case below was [fixed later](durable-denials.md).

An upload keeps the long delay if a relay is down or has restarted since its first attempt, if its client has encrypted it again, or if that client is of 0.3.1. The first is the most common cause of a retry at another relay. Nothing can replace that relay's answer:
its successor has a copy of the journal, but no receipts, and learning them would cost bytes and memory for every upload.

The linking model keeps its figures, because a duplicate is spread as before. It assumes that 1% of the uploads are stored twice. The lookup lowers that share, so fewer clients are exposed, and those hide among fewer.

A relay that hangs delays the confirmation of repeated uploads by up to 1.5 s, once per 5 s. Neighbors know that from their polls, and do not wait.

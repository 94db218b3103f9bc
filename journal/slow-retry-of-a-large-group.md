# One repeated share delayed a large group for over 10 minutes

**Found by** an independent, model-run test.

## How it showed

49 clients reported a value of 16 attributes, one repeated its share, and 2,200 MiB of reports without a share followed. 602 s after the 50th client, only 10 of the 16 rows were published. Without the repeated share, all took 189 s.

## Cause

The repeated share made each layer's first attempt fail, so the 50th share went to the [retry queue](retry-queue.md). A retry reads the group from its start, and all of that counted against the 6% of the shard's time that failures get.

## Options

| Option | Assessment |
|---|---|
| Count a running retry as overdue after 6 minutes | Each layer starts its own clock |
| Keep the window of a failed attempt, and continue from it | Up to 562 records per group in each checkpoint, for any number of groups |
| No rate limit on reading | Each further share would buy a read of gigabytes |
| **No rate limit on the reads that the input has paid for** | It needs no new state |

## Fix

In a group larger than one step, a record that adds no share is exempt from the rate limit if no attempt has read it, or if the group has fewer than 8 shares above the threshold. So each record is read at most eight times without the limit. The general limit of half of the shard's time still applies.
The rule holds in epochs of format version 6.

`repeated_share_does_not_slow_the_reveal_of_a_large_group` has 300,000 records without a share. Its value takes 10 exchanges with the repeated share, and 9 without it. We did not repeat the run of 2,200 MiB, which needs 34 GiB of disk space.

## What remains

A large group whose retries keep failing, after eight or more surplus shares, is read again at the limited rate.

# One rule for every loss of a relay's data

## Problem

Seeds 8044 and 8296 of the joint simulation raised `relay_envelopes_lost` with one faulty disk. In both, a relay had a damaged file that no peer held, and concluded
that every copy was damaged. In 8296 an old disk had brought back a file that was long delivered. In 8044 the disks of all relays had just failed writes, and the peers had discarded the file.
Both alarms were false: with the assertion removed, each marked epoch had every confirmed report. A relay had three special rules to avoid such conclusions, and they were not enough.

Two real losses went unmarked: damage to the last commit in both copies of a journal, and a restored block snapshot beside an empty disk. `directed_tests/receipts.rs` lost a confirmed report in each.

## Who decides

| Option | Flaw |
|---|---|
| The relay asks its peers about the damaged segment's inputs, as before | A peer that has delivered and forgotten them looks like one that has lost them |
| The cluster keeps each relay's faults for the whole epoch | Two unrelated faults in one week mark it |
| **Damage replaces the disk ID** | One flipped bit stops uploads for a few seconds, or until a collector answers. Beside a dead relay, it counts as a second lost disk even if the file was repaired. |

A confirmed envelope is on two relays, so one relay's damage is never a loss. The cluster already marked the epochs in which two neighbors lose their disks before the first
has its copies again. Damage, `EIO` and old disks now all enter that rule.

A damaged file must not release the envelopes that it skips, because a peer may be about to finish a good copy. So the sender no longer reads it. If the epoch is marked, the mixer
takes its readable blocks. Otherwise it is erased once the relay is synchronized, which also avoids duplicates.

## Damaged or torn

Marking every unreadable last commit would mark most power losses of two relays. A second fsync per commit would double the latency. Instead a commit has nonzero padding and an end marker, because a torn
write lacks its end or has a sector of zeros. The state file, which is saved every second, also lists each file with its length.
That list replaces a lower bound on the number of files, which failed erasures could undercut. The simulation now checks that an intact disk keeps its ID, and found that in 2 of about 100 seeds.

A listed file is erased only after a save without it, or after the list is voided. At first only a full disk voided it, but the save's error had lost its kind, so a full btrfs image kept its
delivered files for good. The simulation missed that, because its disks get their space back. Now any failed save voids the list.

What remains cannot be decided: zeros or a truncation in a commit that no save has counted leave exactly the bytes of a power loss before the receipt.

## Snapshot or boot

The state file has a version. Peers store the highest that they have seen, collectors keep it in memory, and a disk that is behind is old. [An earlier design](draining.md) rejected
this because collectors forget; the third relay does not. The version follows the clock, because a count of writes would show a collector when a quiet relay gets uploads.

A snapshot that has the latest version that any survivor saw cannot be told from a boot. Marking every boot beside an empty disk would cover it, but would also mark each power loss that destroys one disk.
The outage IDs stay, because beside a dead relay they cover those snapshots too.

## Receipts on the disk

A restart forgot all receipts, so each later retry was stored twice. They are now appended once per second to one file per hour, 9 bytes each. They had been kept off the disk
because a receipt tests whether some envelopes form an upload. That takes about n^8 hashes for n envelopes, so it works only on a nearly idle relay, whose files have single uploads anyway.
A duplicate, by contrast, is visible to every collector.

The files outlive an epoch's deletion by up to two days, but hold no share, ciphertext or key. Loading the 27 million receipts of a relay with 13 million daily clients delayed its start by 13.6 s,
and by 3.5 s once each hour was sorted by bucket (one run each, on a loaded machine).

# A hung deletion blocked the release of the reserve file

**Found by** a review of the code.

**Symptom.** In the simulation, an epoch on full disks stayed `closing` while a deletion job hung.

**Cause.** Resizes of the `reserve` file shared the deletions' job queue. So a hung resize would also have blocked the deletion of sealed data.

**Fix.** They have a queue of their own. A release still waits for a hung growth of the same file, because the rest of that job would allocate the blocks again.

**Test.** `hung_deletion_does_not_block_the_release_of_the_reserve_file`.

**Cost.** One more thread during a resize.

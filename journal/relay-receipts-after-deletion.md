# Receipts outlived the deletion of their epoch

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** A relay confirmed an epoch's deletion while its disk kept the truncated receipts of that epoch's uploads, for up to two days.

**Cause.** The receipts were in one file per hour, without their epoch.

**Fix.** The files are now per hour and epoch, with unchanged content. The close removes them, and the relay lists the epoch as stored until that is durable.
Files of 0.3 name no epoch, so they are still read, and expire within two days of the upgrade.

**Tests.** `receipts_of_an_epoch_are_erased_before_its_deletion_is_confirmed` in `crates/spool/tests/spool/close.rs`. `spool_since_release_0_3_is_delivered_whole_and_remembers_its_receipts` opens the earlier files.

**Cost.** The limit of 256 MiB for receipts in memory now applies per epoch. A retry after the close gets 410 instead of its receipt.

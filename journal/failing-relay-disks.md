# Relays with failing disks looked able to take uploads

**Found by** an independent, model-run test of the operator's reports and tools.

**Symptom.** With `data/` deleted on every relay, no upload was confirmed, but `status` mostly said that clients can upload. And such a relay never confirmed an epoch's deletion.

**Cause.** A disk error was forgotten after a second, whether or not the disk worked again. An erasure ended with an fsync of the directory, which failed because the directory was gone.

**Fix.** A disk counts as failing until a test succeeds: an fsync of the spool's directory and a save of the state, once per second. After a removal, a missing directory is no error.

**Tests.** `relay_without_its_spool_directory_refuses_uploads_until_it_can_write` in `crates/spool/tests/spool/stalls.rs`, and `deletion_is_confirmed_if_the_spool_directory_is_gone` in `close.rs`.

**Cost.** After an error, uploads are refused for up to one more tick and one save.

# An interrupted import of 0.3.0 was sent again from its first row

**Found by** an independent, model-run test of the clients.

**Symptom.** `submit` of 0.3.0 was killed during two concatenated "CSV UTF-8" exports. After the upgrade, the same file counted 200 reports instead of 100, without a message.

**Cause.** An import is identified by the digest of its parsed rows. Release 0.3.0 read the second header as a row, and this release skips it, so the import looked new.
The same followed for any file that this release refuses and that the user then corrects.

**Fix.** The store remembers the imports that the earlier release left unfinished. Until they are finished, `submit` stops for rows that match no import, unless `--unconfirmed resend` is passed.
Keeping the earlier parser would have covered only the unchanged file.

**Test.** `submit_asks_before_it_ignores_an_unfinished_import_of_release_0_3` in `crates/asterism/tests/cluster/modes.rs`.

**Cost.** After such an upgrade, an unrelated file needs that option once.

An independent, model-run test of the first version found two faults. It covered only the last run's import, and advised deleting the sent rows even if their epoch had closed before they counted.
The store cannot say which lines of the file those were, so the message now states only that they may have counted.

# Deleting an invalid manifest overwrote a complete archive

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An epoch had lost a result file, and its manifest was damaged. The operator deleted the manifest, as the error said. The nodes replaced the only copy of 40 rows by the remaining 28.

**Cause.** Only the manifest protected results that the cluster had lost.

**Fix.** Without a manifest, an incomplete epoch is written only if each existing file has the SHA-256 of its new content. Otherwise the attempt fails, and says to restore the manifest or move the files away.

**Test.** `incomplete_epoch_does_not_overwrite_files_whose_manifest_is_deleted`. `interrupted_write_of_an_incomplete_epoch_is_repeated` covers equal files.

**Cost.** An epoch that becomes incomplete between its first file and its first manifest raises `archive_failing` until the operator moves its files away.

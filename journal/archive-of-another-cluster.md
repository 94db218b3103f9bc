# A cluster adopted or overwrote another cluster's archive

**Found by** a review of the code.

**Symptom.** Two clusters had the same schedule and archive location, and an epoch with equal totals. Both expired it, and the archive had the rows of only one.
With other totals, a cluster overwrote files that had no manifest yet, and an incomplete epoch replaced smaller results or adopted larger ones in `_remaining/`.

**Cause.** Only the totals identified the results.

**Fix.** The manifest lists the digests of the shards' result files, which the metadata already has. Results with another digest are never the cluster's own.
Unless the manifest describes the same results, a file is copied to `_replaced/` before different content replaces it. A node reads its files back after the manifest, and repairs what a concurrent writer has replaced.

**Tests.** `archive_of_another_cluster_with_equal_totals_permits_no_expiry`, `shared_archive_keeps_the_incomplete_epochs_of_all_clusters` and `file_that_another_cluster_writes_before_the_manifest_is_kept_and_not_adopted`.

**Cost.** Each written file is downloaded once, or twice if another node wrote it first. A recursive glob must exclude `_replaced`.
Clusters still must not share a location. A manifest of release 0.3.0 or earlier has no digests, so it is compared by its totals.

**A file under another cluster's manifest.** Writes are not conditional, so a node that died right after a simultaneous write left its file there, and the expiry accepted it if the size was equal. A model-run reading of the history listed that as fixable.
The manifest now has each file's SHA-256, and the expiry reads the files. It moves one that differs to `_replaced/`, and writes its own. That also finds a damaged file. Conditional writes would not, and not every store has them. A cluster ID in the path would break the readers' queries.
The test is `file_that_another_cluster_writes_before_the_manifest_is_kept_and_not_adopted` for the earlier order, and `file_that_another_cluster_has_written_after_the_manifest_is_replaced_before_expiry` for this one.
An expiry now downloads its epochs once. A repeated request does not read them again for an hour, so a large one finishes. Until the expiry, a reader of the archive can still see the other cluster's file.
During an upgrade, a node of an earlier release that writes the same epoch at the same time can copy the new manifest to `_replaced/`.

**A false warning.** In an independent, model-run test of a rolling upgrade, a node of 0.3.0 wrote an epoch's manifest while an upgraded one wrote the files. The latter copied it and warned of other results.
A manifest that differs only by having no digests is now replaced without a copy. The test is `manifest_of_release_0_3_is_copied_only_if_it_has_other_results`.

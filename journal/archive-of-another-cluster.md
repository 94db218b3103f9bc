# A cluster adopted or overwrote another cluster's archive

**Found by** a review of the code.

**Symptom.** Two clusters had the same schedule and archive location, and an epoch with equal totals. Both expired it, and the archive had the rows of only one.
With other totals, a cluster overwrote files that had no manifest yet, and an incomplete epoch replaced smaller results or adopted larger ones in `_remaining/`.

**Cause.** Only the totals identified the results.

**Fix.** The manifest lists the digests of the shards' result files, which the metadata already has. Results with another digest are never the cluster's own.
Unless the manifest describes the same results, a file is copied to `_replaced/` before different content replaces it. A node reads its files back after the manifest, and repairs what a concurrent writer has replaced.

**Tests.** `archive_of_another_cluster_with_equal_totals_permits_no_expiry`, `shared_archive_keeps_the_incomplete_epochs_of_all_clusters` and `file_that_another_cluster_writes_before_the_manifest_is_kept_and_not_adopted`.

**Cost.** Each written file is downloaded once, or twice if another node wrote it first. A recursive glob must exclude `_replaced`, which can also get a manifest during a rolling upgrade.
Clusters still must not share a location. A manifest of release 0.3.0 or earlier has no digests, so it is compared by its totals. Writes are not conditional, so a node that dies right after a simultaneous write can leave its file under the other cluster's manifest.

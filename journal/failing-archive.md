# A failing archive went unnoticed

**Found by** an independent, model-run test of the operator's tools, against a mock of S3.

**Symptom.** A bucket with Object Lock refused every write, and the verdict stayed `healthy`. The prefix `télémétrie` became the key `t%C3%A9l%C3%A9m%C3%A9trie`.

**Cause.** Writes had no checksum. Failures reached only the log and a counter. The library's `Path::from` percent-encodes its argument, and the request encodes it again.

**Fix.** Writes carry a SHA-256 checksum. A failed attempt, or one that lasts an hour, raises the warning `archive_failing`, which the alerts on the verdict cover. The prefix is not encoded, except for a segment such as `.`. Empty segments are still dropped: refusing either stopped an upgraded node in a second test.

**Tests.** `bucket_with_object_lock_accepts_the_archive`, `prefix_with_an_empty_or_dot_segment_keeps_its_location_of_release_0_3_0` and `prefix_is_encoded_once` in `crates/query/tests/api/s3.rs`; `expiry_waits_for_the_archive_of_every_node` for the cause.

**Cost.** An archive with such a prefix continues under the correct keys, so its earlier epochs must be moved.

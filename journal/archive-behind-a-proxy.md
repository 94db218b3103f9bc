# The archive took a proxy's 404 for a missing file

**Found by** a review of the code, after the same mistake was fixed in the [report log](store-errors.md).

**Symptom.** In a test with a model of a bucket, a proxy answered a few requests with 404. The node saw no manifest and no files, and replaced the only complete copy of an epoch by its incomplete results.

**Cause.** One 403 or 404 counted as proof that an object does not exist.

**Fix.** A 404 is confirmed by a listing. The archive's credentials need not permit listings, so otherwise the node writes and reads its probe object, and then asks for the object again.

**Test.** `short_outage_of_a_proxy_permits_no_overwrite_of_the_only_complete_copy`.

**Cost.** One more request for each missing object.

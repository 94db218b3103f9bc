# A directory marker in the bucket caused an endless loop of requests

**Found by** an independent, model-run test.

**Symptom.** The log was copied to a bucket by a tool that stores each directory as an empty object `KEY/`. The open epoch never closed, and the nodes sent 700 to 1,600 requests per second.

**Cause.** `object_store` drops the final slash. So a listing after `KEY` returned `KEY` again, and a deletion removed a key that did not exist.

**Fix.** The log parses listings itself, and skips keys that end with a slash. Each returned key must be above the previous one, and a continuation token must not repeat, or the request fails with that key.
A deletion passes over its prefix twice, and fails if the second pass still finds an object.

**Tests.** `page_keeps_its_keys_unchanged` and `bucket_listing_skips_directory_markers_and_fails_without_progress`. On real processes the objects are deleted 3 s after the grace period.

**Cost.** The empty markers stay in the bucket. A deletion takes one more listing.

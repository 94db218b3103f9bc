# A 404 from the store's proxy dropped logged reports for good

**Found by** two independent, model-run tests.

**Symptom.** For 2 or 3 s of a rebuild, the store's proxy answered 404. Of 400 published clients 0 remained, and of 600 reports 194, although the store had every object. One such answer for an epoch's wrapped key lost the whole epoch.
By the code, a 404 also passed the write fence as "no marker", and a directory store whose root vanished during a request answered "missing" or created the root again.

**Cause.** Every 404 meant "the object does not exist", and no caller asked again.

**Fix.** A bucket answers `NotFound`, which proves nothing. The node then lists that key, and repeats the read unless the listing succeeds without it. Markers are only listed.
A listing must be a `ListBucketResult`, so a proxy's page with status 200 is an error too. The directory store compares the root's device and inode before and after each request, and never creates the root.
It also refuses an empty root on another device than before, which is what an unmounted mount point looks like.

**Tests.** `rebuild_is_exact_although_the_store_answers_404_for_a_while`, `status_404_means_missing_only_after_a_listing_without_the_key`, `status_404_proves_no_absence_and_no_error_discards_the_client`, `other_document_is_no_empty_listing`,
`root_that_vanishes_during_a_request_is_an_error_and_is_not_created_again` and `empty_root_on_another_device_is_an_error`. On real processes, the three cases now end with 400 of 400, 400 of 400 and 600 of 600, unmarked.

**Cost.** See [the design](store-errors.md#costs).

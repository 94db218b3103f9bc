# A trend of a range that is no bucket had a share of 0%

**Found by** an independent, model-run test of the fixes of the clients and queries.

**Symptom.** All 60 clients recorded 44 with a step of 1, and `trend --value` showed 0% for `[40,50)`, `[44, 45)`, `>=40` and `<50`.

**Cause.** The routes refused only [numbers](number-in-place-of-a-bucket.md), and looked up other text like an unpublished value.

**Fix.** Any `value` or `prefix` of a numeric attribute that is no label gets 400. A trend accepts a value that one of its epochs has published, because modified clients can publish any text, and the dashboard selects the most frequent values.

**Test.** `number_in_place_of_a_bucket_label_is_refused`.

**Cost.** Text that modified clients have published in place of a label cannot be a prefix. A trend reads its epochs before it refuses a value.

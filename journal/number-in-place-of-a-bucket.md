# A trend of a number had a share of 0%

**Found by** an independent, model-run test of the clients.

**Symptom.** All 500 clients recorded 44 for a numeric attribute, and `trend --value 44` showed a final share of exactly 0%.

**Cause.** Clients report the bucket's label, and the routes looked up the number like any unpublished value.

**Fix.** A number as the `value` or `prefix` of a numeric attribute gets 400, with its bucket's label.

**Test.** `number_in_place_of_a_bucket_label_is_refused`.

**Cost.** A number that modified clients have published in place of a label cannot be a prefix. Lists, trends and exports still have it.

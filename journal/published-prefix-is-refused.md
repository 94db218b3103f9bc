# A published value was refused as a prefix

**Found by** a review of the code.

**Symptom.** Modified clients can publish text that is no bucket label of a numeric attribute. `values` listed it, but answered 400 to it as `prefix`, so its children could not be listed.

**Cause.** The check against a number in place of a label did not consider the published rows.

**Fix.** `values`, `breakdown`, `trend` and `export` refuse such a prefix only if it has no row in the selected epoch.

**Test.** `number_in_place_of_a_bucket_label_is_refused`.

**Cost.** One read of each shard for a prefix value that is no label.

# The search missed equivalent spellings

**Found by** an independent, model-run test of the queries.

**Symptom.** "việt" missed the value as the Vietnamese keyboard of Windows writes it, which is in neither NFC nor NFD. "STRASSE" missed "Straße".

**Cause.** The search was a regular expression of the term's NFC and NFD. The values were not normalized, and its case folding maps only one character to one.

**Fix.** The term and each value are decomposed, mapped through the full lower and upper case, and composed again. A plain substring search compares the results.

**Test.** `search_matches_every_composition_and_full_case_folding` in `crates/query`.

**Cost.** Each search normalizes every value that is not ASCII; we did not measure the time. "cafe" no longer matches a decomposed "café", as it never matched a composed one.

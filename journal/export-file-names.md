# Exports of different rows had one name

**Found by** an independent, model-run test.

**Symptom.** Two downloads under different filters had the same name, and no filter in the file. `export` into a directory replaced the first with the second.

**Cause.** The name said only `filtered`. It also omitted the prefix and the depth unless the export was a breakdown, and dropped the characters of a prefix that are unsafe in a path.

**Fix.** The name has the whole selection, and a hash of it if the text is ambiguous or cut. A filtered file has the column `filters`.

**Tests.** `different_selections_get_different_file_names` and `filtered_export_has_its_filters_in_each_row` in `crates/query`, and `versions.test.js` of the dashboard.

**Cost.** The names of exports with a selection change.

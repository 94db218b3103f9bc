# A failed export emptied the target of a symbolic link

**Found by** an independent, model-run test of the reports' path.

**Symptom.** `export --output latest.csv` lost its connection, and left `weekly.csv`, the target of that link, empty.

**Cause.** Only a regular file was replaced by a rename. A link was treated like a device, and opened with truncation.

**Fix.** The command follows the links, and renames a temporary file onto their target, whose permissions it keeps. It writes directly only to a device, a pipe or a
descriptor such as `/dev/stdout`.

**Test.** `target_of_a_symbolic_link_is_replaced_only_by_a_complete_export` in `crates/asterism`.

**Cost.** The target's directory must be writable.

# Two relays started on each other's volumes

**Found by** an independent, model-run test of the operator's reports and tools.

**Symptom.** After two relays' `data/` directories were exchanged, all reports counted, but 2 of 7 runs marked the epoch as incomplete.

**Cause.** A directory did not record its relay. Each relay reported another disk ID, which the cluster takes for two lost disks.

**Fix.** A relay with a configured name writes it to `data/owner`, and refuses to start on a directory with another name. A directory of an earlier release gets the file at its first start.

**Test.** `relay_refuses_the_data_directory_of_another` in `crates/relay/src/mixing/name.rs`.

**Cost.** One more file. The name was already documented as permanent.

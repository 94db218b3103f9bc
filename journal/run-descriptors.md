# Run files took every descriptor, and the verdict blamed the disk

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a hard open-file limit of 1,024 and default settings, all nodes stopped after 47 million reports, and `status` said "Replace the disk". With 64 shards and
`memory_budget_mib = 16`, under 2 million reports were enough. A restart with a higher limit had every report.

**Cause.** Each run of the replay index and of the sealed store kept its file open. Six shards can have 3,000 runs per epoch, but the listeners left at most 2,048 descriptors.
A merge needs a descriptor before it frees any. The verdict treated `EMFILE` like any other I/O error.

**Fix.** A reader of a `FileSet` keeps its descriptor only with a permit, and otherwise opens the file for each read. A process has permits for half of the descriptors that its listeners leave,
which are now at least a sixteenth of the limit. A writer keeps its descriptor through the last fsync, and both stores drop a run before they retire its file.
A reopen that fails or finds another size is an I/O error and never damage, so the replica restarts from its checkpoint. Uploads of the metadata and of results, which read files after their removal, still keep them open.

While `EMFILE` or `ENFILE` is among a node's recent failures, the verdict lists `open_file_limit` instead of `disk_failing`. The node's state in `status` is still `disk failing`.

**Tests.** `set_has_more_readers_than_the_open_file_limit` and `failure_to_reopen_a_file_is_not_damage` in `crates/storage/tests/file_set.rs`, and
`verdict_names_the_open_file_limit_instead_of_the_disk` in the fault simulation. The case with 64 shards counted 2.5 million reports, with at most 267 of 3,100 files open.

**Cost.** Without a permit, a read takes three more system calls. Permits pass on only when a reader is dropped, so a busy run can lack one. The systemd unit's limit gives 32,768.
Above a limit of 32,768, the listeners may use fifteen sixteenths of it instead of all but 2,048.

Files that were being written had no bound until the [resource budget](resource-budget.md).

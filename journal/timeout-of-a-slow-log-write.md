# A slow log write suspended replicas that the majority needed

**Found by** an independent, model-run test of the nodes.

**Symptom.** With one of three nodes dead, fsyncs of 3 s on another and 100 direct reports per second, a confirmed value was unreadable for over 610 s.

**Cause.** A write that starts a segment has many fsyncs, so it exceeded the timeout of 10 s although each succeeded. The replicas of that log were suspended,
and the elections lasted until the next segment started.

**Fix.** Replicas are suspended only after 10 s without a completed step of the write. Only a log's first segment fsyncs the ancestors of its directory.
A write of over 10 s still counts as a failure of the disk. In one run of the same script, the value appeared after 105 s.

An independent, model-run test of that fix found that one node with fsyncs of 6 to 9.5 s then kept its leaderships for up to 108 s, because the suspension used to move them.
A leader now resigns once it has not fsynced an entry 10 s after a majority has.

**Tests.** `log_stays_writable_while_its_write_completes_fsyncs` and `leader_resigns_at_the_first_entry_that_is_ten_seconds_late`.
`every_step_of_a_slow_write_counts_as_progress` fails without any one of the six reports of progress, and `log_that_has_hung_is_not_writable_until_its_write_ends` if progress ends a suspension.

The omitted fsyncs are safe, because the node creates a file in a log's directory only after the fsyncs of all ancestors have succeeded. A directory that exists but is empty gets them again.
The tests are `later_segment_does_not_fsync_the_ancestors_of_the_directory` and `directory_of_an_interrupted_first_write_survives_a_later_power_loss`.

**Cost.** A disk that hangs in the middle of a write is suspended 10 s after its last fsync, instead of 10 s after the start of the write.
The four fsyncs that create an epoch's log directory are one step, so fsyncs above 2.5 s can still suspend its replicas once.

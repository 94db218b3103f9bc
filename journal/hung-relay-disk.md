# A relay with a hung disk kept its files

**Found by** an independent, model-run test of the relays.

**Symptom.** One of three relays confirmed 50 reports, and then its fsync hung. Its peers never delivered them, and the drain timeout deleted them.

**Cause.** A file that a job had locked kept its claim, and the relay went on answering polls. A journal was also claimed while its segment existed only on the hung disk.
Only small writes had a timeout, so a hung read or truncation was not noticed at all.

**Fix.** Every job has a timeout: 2 s for a small write, 20 s otherwise. Beyond it the disk counts as failed. Once the job has also lasted the takeover delay, locked files follow the ordinary
ownership rules, and a segment without a copy no longer claims its journals. A segment whose write ends after its journals were given up is discarded, as after a failed write.

**Tests.** In `crates/spool/tests/spool/stalls.rs`: `peer_delivers_the_open_journal_of_a_relay_whose_disk_hangs`, `peer_delivers_a_journal_whose_segment_is_only_on_a_hung_disk`, and
`peer_delivers_whichever_single_job_hangs`, which hangs each of 150 consecutive jobs in turn.

**Cost.** A relay refuses uploads while any job is older than 20 s. If a segment has no copy and its disk hangs, its envelopes may be delivered twice.

# A read error at a relay's start made an intact file damaged

**Found by** an independent, model-run test of the relays.

**Symptom.** Reads failed with `EIO` for the first 1.5 s of a start, while the other holder was down. None of 50 confirmed reports counted until the next start.
With that fault at both holders, a complete epoch was marked.

**Cause.** Nothing read the header of such a file again.

**Fix.** Each retry loads the file again, and accepts it if it has the saved number of envelopes. A file that becomes readable waits for a new poll, because both holders would otherwise deliver it.

**Test.** `short_outage_of_both_copies_at_a_start_loses_nothing_and_marks_nothing` in `crates/spool/tests/spool/read_errors.rs`.

**Cost.** One poll interval before such a file is delivered. A file [without a saved count](relay-damage-at-a-start.md) still counts as a lost disk.

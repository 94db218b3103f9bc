# A read-only archive directory stopped the nodes

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The shared archive volume became read-only. Each node that restarted then exited, so reports got 503 after two restarts.

**Cause.** The start's write test was fatal, to show a wrong path before the first close.

**Fix.** The test runs in the background, and raises `archive_failing` until it succeeds. The systemd unit and the documents name `ReadWritePaths`.

**Test.** `unwritable_directory_is_a_warning_until_it_is_repaired` replaces the test that expected the exit.

**Cost.** A wrong path shows in `status` and the log instead of the exit status.

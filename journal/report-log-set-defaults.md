# `report-log set` reset the region, and refused the cluster's own log

**Found by** three independent, model-run tests.

**Symptoms.** The documented command that replaces the bucket's credentials wrote `us-east-1` to nodes in `eu-west-1`, and exited with 0. After the restart nothing was logged.
And in a cluster directory that was restored from before its first `report-log set`, with the right `recovery-key.json`, the command called the log "another cluster's".

**Causes.** Omitted options took the defaults of `init`. Any object counted as foreign if the nodes had no `[report_log]` yet.

**Fix.** Each node keeps its region and endpoint unless they are given. Credentials that cannot form an HTTP header are refused. A store is accepted if its last snapshot has the public key of the directory's recovery key.

**Tests.** `omitted_region_and_endpoint_keep_their_former_values` and `directory_without_the_section_is_attached_only_to_the_log_of_its_recovery_key`.

**Cost.** To move from another endpoint to that of AWS, `--s3-endpoint` must now name it.

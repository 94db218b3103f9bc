# Retries after the removal of a relay

Found by an independent, model-run test.

After `relay remove`, every retried upload counted as a possible duplicate, and waited for up to 17 hours. That lasted until each relay restarted, which no step asked for.

**Cause.** A lookup needs one answer for each entry of `peer_urls`, so that a collector cannot hide a relay. That list was read only at the start.

**Fix.** A running relay forgets the entries that leave its `config.toml`, and the command and the runbook say to copy that file. Added entries are not counted until a restart, or each `relay add` would delay the retries until the new relay runs.
Trusting the cluster's list would need no copy, but a collector could then turn a retry into a linkable duplicate.

**Tests.** `running_relays_forget_a_removed_relay` and `retry_is_on_time_once_a_removed_relay_has_left_the_configuration`.

**What remains.** `status` shows no cause while a relay's file is outdated.

# A restored cluster directory gave each client a second share

**Found by** an independent, model-run test of backups and upgrades.

**Symptom.** After the runbook's restore, which omits `submit/`, the same file published a value of 25 clients.

**Cause.** All evidence that the store had existed was inside the store.

**Fix.** `submit.marker` lies beside the store, so a backup has it. With the marker, an empty store counts as lost and refuses until the next epoch. `init` creates
both, because a backup may precede the first submission. A second test showed that this left the backups of older directories unprotected, which have neither. There `submit` now asks the operator which case it is, unless the epoch has no report yet.

Deriving the secret from the backed-up files would give equal shares, but a repeated share raises `clients`, and `--erase` would erase nothing. Asking the cluster fails because
other clients and other directories report the same metric.

**Tests.** `client_state::submit_refuses_in_a_backup_that_omits_its_store` and `submit_asks_whether_a_directory_of_an_earlier_release_is_a_backup`.

**Cost.** After a restore, `submit` refuses for the rest of the epoch of its first attempt, even if it was not used in it. An older directory in which `submit` has never run may need `mkdir submit` once.

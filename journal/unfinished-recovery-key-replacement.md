# One missed restart left the report log without a usable recovery key

**Found by** an independent, model-run test.

**Symptom.** The operator replaced a lost `recovery-key.json`, and missed the restart of the metadata's leader. `status` was healthy. After the loss of all disks, `recover` refused the log, and 0 of 100 reports returned.

**Cause.** The leader wrapped each epoch's key only to its own configuration's public key, and nothing compared the nodes' keys.

**Fix.** Nodes report their key. The leader wraps to that of every member, records them in the snapshot, and raises `recovery_keys_differ` until they agree.

| Option | Result |
|---|---|
| Only a cause | The log stays unrecoverable until somebody reads it |
| Adopt the newest key | Nothing orders two keys. A node from an outdated directory would bring the lost one back. |
| **Wrap to all of them** | Any key that a member has recovers the log |

**Tests.** `new_key_recovers_the_log_although_the_leader_has_missed_its_restart` and `former_key_gets_no_further_epoch_once_every_node_has_the_new_one`.

**Cost.** A leaked key opens new epochs until the last node has restarted or is removed. If no node at all restarts, the cluster never learns of the new key.

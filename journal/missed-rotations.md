# Servers that missed a rotation

**Found by** an independent, model-run test of the operator's tools.

| File | Symptom | Cause | Fix |
|---|---|---|---|
| `replica.key` | After a restart of both randomness replicas, `status` was healthy until both stopped at the next epoch | A replica that has reached no peer since its start withholds later keys, and nothing monitored that | Collectors raise `randomness_replica_isolated` for a replica that lists no key after its current epoch |
| `signing-key.toml` | About half of the relays' configurations failed verification under the new key, while `status` was healthy | Relays take each collector's document in turn, and nobody compared the nodes' keys | Each node reports the keys with which it signed in the last 10 s. If they differ, `signing_keys_differ` lists the nodes by their keys. |
| `admin.tokens` | All commands failed with 401 if the first node had the old file | One server's 401 was final | It is final only if every server gives it |

The first two fixes make the fault visible, and the operator must still copy the file. A replica cannot know that it has missed no reseed, and a relay has no key with which to tell the current document.

**Tests.** `verdict_names_replicas_that_will_not_serve_the_next_epoch`, `verdict_names_a_node_that_missed_a_rotation_of_the_signing_key`, `commands_skip_a_node_that_missed_a_rotation_of_the_token`.

**Cost.** Up to 40 bytes in a ping of version 4. With a wrong token and a node down, a command fails after its 5 s of retries instead of at once.

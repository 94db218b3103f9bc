# `node check-stop` approved stops that lost a majority

**Found by** a review of the journal, the tests and the documents' limits.

| Symptom | Cause | Fix |
|---|---|---|
| It approved erasing two nodes that were down and had a shard's last reports | A node that was down had no risks | The status lists each group's `possible_holders`, and the check treats them like healthy replicas |
| It approved a stop while another node's log was damaged, and that node's next start discarded the log | Only a start read the logs and the manifests | The scrub reads them, and checkpoints replace a damaged segment |
| Two concurrent checks approved two of three nodes | A check only read the status | A check announces its stop on the node, and approves only after a status shows that. Other checks count an announced node as stopped. |

An announcement is in the node's memory, and ends after a minute or with the process. It needs no log entry, and nothing remains of a check that was killed.

**Tests.** `stop_check_refuses_a_node_that_is_down_and_may_have_the_last_copies`, `approved_erasure_loses_no_majority_to_a_file_that_only_a_start_reads`,
`announced_stop_counts_against_other_stops_until_it_ends`, and the checker's `test_health_follows_the_majority_for_every_method`.

**Cost.** The command needs an admin token. After an approval that no stop follows, a conflicting check waits for a minute.
The check also [requests a scrub](stop-check-after-recent-damage.md).

# A node deleted restored result files

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** All copies of a result file were lost, and the operator restored a backup on the node that it came from. The node deleted it at its start.

**Cause.** The file had moved to other nodes since the backup. A node deleted each file whose placement did not name it, and the holders asked only each other.

**Fix.** A node keeps a file with the committed digest until the pings of all assigned nodes say that they lack none. A node whose fellow holders have refused asks every member.

**Test.** `result_file_that_is_restored_on_another_node_returns_to_its_holders`.

**Cost.** One field in the ping. A former holder keeps its files while an assigned node is down, lacks any result file or runs 0.3.

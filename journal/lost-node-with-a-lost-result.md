# Three commands waited for each other

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A dead node had the last copy of a result file. `epoch force-close` asked for `recover --lost-node`, which asked for `node remove`, which waited forever for that file. The epoch stayed unreadable.

**Cause.** `recover` removed a node only if a Raft group had lost its majority.

**Fix.** It also does so if a committed result file is on no node that is up. `epoch force-close` or a backup then settles the file.

**Test.** `node_with_the_last_copy_of_a_result_file_can_be_declared_lost`.

**Cost.** None.

# A lost majority returned and acknowledged reports

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** Two nodes that `recover` had removed started again while they could not reach the survivor, and acknowledged 60 reports. When the link healed they deleted them, and the epoch closed as complete with 50 of 110.

**Cause.** The nodes obeyed their removal without saying what they had done since.

**Fix.** A node that first reads a recovered generation records the epochs that have started in its own history. Its pings carry them, also after its removal, and the cluster marks them with the incident `old_disk_voted`.

**Not fixed.** The reports are lost. To the two nodes, this start is the same as a return from a power loss with the third node down, in which they must serve. The two histories have different keys and
row numbers, and share no IDs, so they cannot be merged. The runbook therefore stops the lost machines first.

**No fix is possible.** Take two runs in which the two nodes restart and reach no other member. In one the third node is down, and in the other it has run `recover`. Their disks, clocks and messages are equal,
so they act alike, and P3 requires them to serve in the first. A lease does not separate the runs, because an outage can outlast it. An outside arbiter, such as the randomness service, would have to answer
before each start, so a majority of the nodes would no longer suffice.

**Tests.** `epoch_is_marked_only_if_the_lost_majority_has_served_it`, and `known_issue_lost_majority_that_hears_no_recovered_node_refuses_reports`.

**Cost.** One field in the ping. A node that a recovery has removed can mark later epochs as incomplete while its certificate is valid.

# `node check-stop` approved the node that forwarded between two others

**Found by** a model-run review of the known issues.

**Symptom.** With the link between nodes 1 and 3 broken, `status` was healthy and `node check-stop 2` succeeded. After that stop the cluster had no majority.

**Cause.** Node 2 forwarded the frames of both, so each counted the other as up, and nothing reported the link.

**Fix.** A node raises `link_broken` for each peer whose pings arrive only through a third node. The check counts just one of that cause's storage nodes, so those that remain have direct links.

**Tests.** `stop_check_refuses_the_node_through_which_two_others_communicate` breaks the link in one direction and in both.

**Cost.** With five nodes, a stop can be refused although another node could forward.

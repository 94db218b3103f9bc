# `recover` found no node once the first storage nodes were replaced

**Found by** an independent, model-run test.

**Symptom.** A cluster had replaced nodes 1 to 3, and then lost all disks. `recover` called the running nodes down, and its advice ended in "create a new cluster", although the log was complete.

**Cause.** An empty node knows only its `seed_peers`. It learns another node's address from a ping, but dropped the coordinator's pings, whose version is low until it has heard an answer.

**Fix.** A node keeps the address of such a ping for 10 s, and answers it.

**Tests.** `recover_reaches_empty_nodes_whose_seed_peers_are_gone`.

**Cost.** None.

# What `/healthz` means

## Problem

With 25 closed epochs, replacing three disks in turn, each after `/healthz` answered 200, lost every result. Readiness
ignored result files, counted a group without a leader as ready after 10 s, and was never revoked. `OPTIONS`, with which
HAProxy checks by default, got the CORS preflight's 204 whatever the state.

## Options

| Option | Assessment |
|---|---|
| Make readiness strict | Readiness also gates requests. A node would refuse reports while it copies old results, and one lost file would stop all intake for good. |
| One strict health for both listeners, apart from readiness | Faults are correlated. A lost shard, or a removal that gives every node new data, would take all collectors out of a load balancer at once. |
| The collector checks only that it can accept reports | An operator who waits on the collector's port loses the results as before. |
| One rule per listener, apart from readiness | Chosen |

## Choice

- After a start, both listeners wait until the node has everything that a reachable peer can give it. A download remembers
  which holders have refused, which tells "not copied yet" from "not available".
- From then on, a collector is healthy while a shard of the current epoch has a leader and the cluster has disk space. Overload
  does not count: at the peak it would remove every collector.
- The operator listener is unhealthy while its node lacks any replica or result file. Two cases do not count, because they would
  affect all nodes alike: data that is moving to the node while its former holders keep it, and a file that every holder has refused.
- A fault must last 3 s. An election, and the creation and close of an epoch, each cause a shorter one.

No node can know by itself that *another* is safe to stop, so `node check-stop` computes that from the cluster's status. Two
kinds of stale evidence would make it wrong just when a script calls it. A machine without power counts as up until its pings
time out, so the command accepts only reports that are newer than its own start. A leader lists the voter of an erased disk as
healthy until its successor asks to join, so replicas on nodes that are starting do not count.

## Limits

The check held no lock, so two operators could each be told that a different node is safe, until it [announced its stop](stop-check.md). It does not know which nodes
run a collector. `/healthz` reads the node's last published view, so it does not notice a consensus thread that hangs.

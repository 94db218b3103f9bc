# The floor of the throttle stays at 16 MiB/s

A model-run reading of the history proposed a lower floor for [a follower that never catches up](rebuild-convergence.md). We did not change it, and made no new measurement.

A follower receives and applies every byte of the log. If it is faster than the load, it catches up without a throttle. If it is slower, it can be current only while the cluster refuses a part of the load, for as long as that load lasts.
The refused reports wait at the relays, and miss their 10 minutes. So no floor gives both redundancy and timely results, and a lower one lets a single slow node delay the results of smaller fleets too.
The other replicas and the report log still have every report meanwhile.

What would help is to move the slow node's replicas to a spare node. The operator can do that with `node remove`.

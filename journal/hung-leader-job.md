# A leader with a hung job kept leading

**Found by** an independent, model-run test of the cluster.

**Symptom.** The fsync of a checkpoint hung on the leader of the metadata group, while its log still worked. No epoch started or closed, although two of three nodes were healthy.

**Cause.** Only log writes had a timeout. A slow leader resigned only with 8 MiB to apply, and a leader whose state machine hangs proposes almost nothing.

**Fix.** A leader transfers the leadership once a job of its state machine, or a read of old entries, has run for 10 s, and does not ask for it again within a minute. It keeps voting.
A replica whose own job has run for 5 s refuses a transfer, so a long computation on every replica moves nothing. Repeated transfers try the voters in turn, so one that refuses blocks no
shutdown or removal. If the job still runs 60 s after a working peer has applied its entries, the disk counts as failing: `status` and `/healthz` report it, and its replicas move after the rebuild delay.
No message has changed. A node of 0.3.0 accepts every transfer.

**Tests.** In the simulation: `stalls::leader_whose_jobs_hang_resigns_and_reports_its_disk` and `stalls::stall_of_every_replica_moves_no_leadership_and_blames_no_disk`.

**Cost.** While every replica of a group is stalled, the refused transfers block its proposals for 1 s in 10. A group with one replica has no peer to compare with, so its disk is not reported.

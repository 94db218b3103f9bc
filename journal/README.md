# Journal

One entry per design decision: the problem, the options with their measurements, the wrong guesses and the
choice. An entry's figures date from its decision; [performance](../docs/performance.md) has the current ones.

## Protocol and randomness

- [Key recovery with invalid shares](key-recovery.md)
- [Evaluating the OPRF directly on curve25519-dalek](oprf-throughput.md)
- [Curve arithmetic in SIMD lanes](simd-lanes.md)
- [Agreeing on epoch keys and destroying them](randomness-key-lifetime.md)
- [Committing one randomness key per epoch](epoch-key-commitment.md)
- [A check element instead of a proof](check-element.md)
- [One evaluation queue per replica](evaluation-queue.md)

## Clients

- [The client's state and its clock](client-state-and-time.md)
- [A client core without I/O](client-core.md)
- [One client across tabs and processes](browser-client-concurrency.md)
- [Submitting a CSV file](csv-submission.md)
- [Retrying an upload](upload-retries.md)
- [A measurement's age, and silent drops](measurement-age.md)
- [Sessions, padding and size classes](sessions-and-size-classes.md)
- [Spending 8 sessions per epoch](session-budget.md)
- [Clients under overload](client-backoff.md)

## Relay

- [The mixing relay's spool](mixing-relay.md)
- [The spool as a state machine with one delay](spool-state-machine.md)
- [Takeover without duplicates](spool-takeover.md)
- [One rule for every loss of a relay's data](spool-damage.md)
- [The spool's cost per session](spool-cost.md)
- [The relay's cost per session](relay-cost.md)
- [Distributing evaluations among threads and replicas](evaluation-distribution.md)
- [What a relay admits and serves](relay-admission.md)
- [Serving the next epoch](next-epoch.md)
- [Keys are overwritten in place, or the server does not start](erasing-keys.md)
- [Forwarding evaluations through the relay](forwarding.md)

## Collector

- [The report ID is an AEGIS-128L MAC](report-id-hash.md)
- [The collector's key cache and feed](collector-key-cache.md)
- [Large batches wait for their keys in a cold start](cold-start.md)
- [The collector packs its connections on few threads](collector-threads.md)
- [The collector paces its refusals](collector-overload.md)
- [Batches wait unread](unread-queue.md)
- [Single reports bypass hyper](http-fast-path.md)
- [A full listener evicts, and a rate limit finds the client](connection-limits.md)
- [The cost of a new TLS connection](connection-cost.md)
- [Opening layers at the collector or on the shards](opening-location.md)
- [Response times must not show a reveal](response-timing.md)
- [Batched HPKE, and HTTP/2 at the gateway](batched-decapsulation.md)
- [Request memory counts until it is free](request-memory.md)
- [Shedding TLS connections](load-shedding.md)
- [The nodes' cost behind relays](node-cost-behind-relays.md)

## Replication

- [raft-rs and a node without I/O](consensus-library.md)
- [The node dispatches to components that have no disk](node-components.md)
- [The rules of flow control, and the design that could replace them](flow-control.md)
- [A flood through relays, and the close that needs space](disk-shares.md)
- [Acknowledging at the commit, ahead of the state machine](acknowledge-at-commit.md)
- [The fixed cost of a small commit](commit-overhead.md)
- [The allocator keeps free memory for 10 s](page-faults.md)
- [Detecting an old or damaged disk](rollback-detection.md)
- [Recovering from one intact replica](survivor-recovery.md)
- [Rebuilds and slow nodes under saturation](rebuild-convergence.md)
- [Confirming the time before an epoch closes](close-confirmation.md)
- [Upgrading formats that are not self-describing](rolling-upgrade.md)
- [Many open epochs](idle-epochs.md)
- [Intake on any shard or on the shard of the report ID](intake-routing.md)
- [The fixed cost of channels between all shards](channel-cost.md)
- [Deleting an epoch slowly](deletion-rate.md)
- [Logging a sealed layer once instead of three times](sealed-layer-routing.md)
- [Keeping a deep subtree on one shard](subtree-routing.md)
- [Closing an epoch only after the relays have drained it](draining.md)
- [Erasing an epoch's key from the metadata's files](epoch-key-erasure.md)

## Counting and storage

- [Data structures and cost of the shard state machine](shard-state-machine.md)
- [Deduplication index](deduplication-index.md)
- [Sealed layers: sorted runs or per-group chains](sealed-store-layout.md)
- [Exact share counts in bounded memory](sealed-share-counts.md)
- [Reveals run in bounded steps on the log's clock](reveal-scheduling.md)
- [Failed recoveries get a fixed share of time](retry-queue.md)
- [Published rows spill to disk](row-spill.md)
- [The cost of a `deep` report](deep-cost.md)
- [Checkpoint shipping: only the leader applies the log](checkpoint-shipping.md)

## Queries and operation

- [Exporting by merging shard pages](export-merge.md)
- [Ranking values without letting a count decrease](ranking-cache.md)
- [Only a node with an archive expires results by default](archive-before-expiry.md)
- [Counting reports per metric](metric-counters.md)
- [Changing the list of metrics under released programs](metric-lifecycle.md)
- [What a differentially private metric publishes](private-results.md)
- [Estimating the revealed share from a small sample](plan-estimator.md)
- [One health verdict, and incidents in the metadata](health-verdict.md)
- [What `/healthz` means](node-health.md)
- [The cluster directory and its processes](cluster-directory.md)
- [Shares as intervals, and one source of figures](share-intervals.md)
- [Numeric attributes](numeric-attributes.md)
- [Adding servers after clients have shipped](adding-capacity.md)
- [A first start on empty volumes, and uneven zones](first-start-and-zones.md)

## Testing and measurement

- [The baseline](baseline.md)
- [Speed against the baseline](speed-against-baseline.md)
- [Measuring the whole private path](whole-path.md)
- [The ratio to Constellation depends on the core count and the client](comparison-method.md)
- [Relays of another party: their health and their credentials](relay-operation.md)
- [A simulated fleet without per-client state](stateless-simulated-fleet.md)
- [Independent review of the code](independent-review.md)
- [Review of the private path](private-path-review.md)
- [The fault simulation, and whether it can fail](fault-simulation.md)
- [An independent check of the promises](independent-check.md)
- [One node with billions of reports](billion-reports.md)
- [What failed on 48 and 96 machines](scale.md)
- [The peak through relays on separate machines](peak-on-separate-machines.md)
- [The peak on ten cores](peak-on-ten-cores.md)
- [Thirty relays at ten times the peak](thirty-relays.md)
- [Clients, relays and the cluster in one simulation](relay-simulation.md)
- [Performance](performance-0.2.md) and [large runs](sizing-0.2.md) of releases 0.1 and 0.2

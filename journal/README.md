# Journal

One entry per design decision: the problem, the options with their measurements, the wrong guesses and the
choice. An entry's figures date from its decision; [performance](../docs/performance.md) has the current ones.

## Protocol and randomness

- [Key recovery with invalid shares](key-recovery.md)
- [Evaluating the OPRF directly on curve25519-dalek](oprf-throughput.md)
- [Curve arithmetic in SIMD lanes](simd-lanes.md)
- [A limb format for each instruction set](limb-formats.md)
- [Agreeing on epoch keys and destroying them](randomness-key-lifetime.md)
- [Committing one randomness key per epoch](epoch-key-commitment.md)
- [A check element instead of a proof](check-element.md)
- [One evaluation queue per replica](evaluation-queue.md)
- [Several schedules in one cluster](schedules.md)
- [Compact reports](compact-reports.md)
- [The configuration has a summary of the metric list](metric-list-summary.md)
- [A trend across the versions of a metric](metric-versions.md)
- [Several attribute orders](attribute-orders.md)
- [The padding of evaluations](evaluation-padding.md)
- [The order of the AVX2 ladder step](ladder-schedule.md)
- [Anonymous session tokens](enrollment.md)
- [One share per credential](credential-shares.md)
- [Session tokens and attribute orders are withdrawn](withdrawn-features.md)
- [A deeper search for invalid shares](deep-search.md)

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
- [One client core, or two clients with shared scenarios](one-client-core.md)
- [Recording a single value that the epoch already has](redundant-single-values.md)
- [Which of the clients' known issues are limits](client-limits.md)
- [A stated contract for CSV files](csv-contract.md)
- [Aggregation on the client](client-aggregation.md)
- [The client's CPU time in a browser](browser-cpu.md)
- [Packages for Kotlin, Swift and Python](language-bindings.md)
- [Calls of a total counted in another period](dating-of-totals.md)

## Relay

- [The mixing relay's spool](mixing-relay.md)
- [The spool as a state machine with one delay](spool-state-machine.md)
- [Takeover without duplicates](spool-takeover.md)
- [One rule for every loss of a relay's data](spool-damage.md)
- [The spool's cost per session](spool-cost.md)
- [The relay's cost per session](relay-cost.md)
- [The sessions of relays and replicas on the fast path](client-path.md)
- [Copies between relays at any distance](pipelined-replication.md)
- [Confirmations while a region fails](silent-successor.md)
- [Pipelined deliveries](pipelined-deliveries.md)
- [A flood across restarts, and its repeats](flood-repeats.md)
- [Regions on one machine, and near relays](regions.md)
- [Confirmations under packet loss](packet-loss.md)
- [One departure schedule per segment](departure-schedule.md)
- [Asking the other relays for a receipt](receipt-lookup.md)
- [Delivering without the metadata majority](provisional-verdicts.md)
- [Distributing evaluations among threads and replicas](evaluation-distribution.md)
- [What a relay admits and serves](relay-admission.md)
- [Serving the next epoch](next-epoch.md)
- [Keys are overwritten in place, or the server does not start](erasing-keys.md)
- [Forwarding evaluations through the relay](forwarding.md)
- [Relay zones](relay-zones.md)
- [Three fixes of the relays, and the cases that have none](relay-limits.md)
- [The floor of a relay's cost](relay-floor.md)
- [Retries on time while one relay is missing](durable-denials.md)
- [Witnesses outside the relays](relay-witnesses.md)
- [Withholding the receipt of an upload that will be late (not adopted)](withheld-receipts.md)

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
- [The nodes' bytes and fixed costs behind relays](node-traffic.md)
- [Floods that were not singled out](disk-pressure.md)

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
- [Timelines, and votes by proof](timelines.md)
- [The write path of the report log](report-log.md)
- [Gaps that old copies forget](forgotten-gaps.md)
- [The metadata in the report log](logged-facts.md)
- [Rebuilding an epoch from the report log](rebuild.md)
- [The memory of a rebuild](rebuild-memory.md)
- [Three known issues that are limits](limits-of-disks-and-clocks.md)
- [Serving only the last release, and opening all of them](oldest-peer.md)
- [Moving shards by load](elasticity.md)
- [Waking a node once per tick](event-batching.md)
- [The nodes' remaining cost against their floor](node-floor.md)
- [The nodes at two sizes](node-scaling.md)
- [One layer for the errors of the report log's store](store-errors.md)
- [A collector acknowledges only what the report log has](acknowledge-only-what-is-logged.md)
- [A logged report needs its key, its metric and the right store](logged-keys-and-stores.md)
- [Votes and reads without a timeout](votes-without-a-timeout.md)
- [The floor of the throttle stays at 16 MiB/s](slow-follower-tradeoff.md)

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
- [A node's budget of disk space, descriptors and memory](resource-budget.md)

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
- [Intervals for filters, means and comparisons](comparison-intervals.md)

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
- [Where the time goes at full size](time-profile.md)
- [The release build's settings](build-settings.md)
- [Clients, relays and the cluster in one simulation](relay-simulation.md)
- [Performance](performance-0.2.md) and [large runs](sizing-0.2.md) of releases 0.1 and 0.2
- [A property test for combinations of query features](figure-combinations.md)
- [The simulation excuses no fault of the relays](relay-simulation-excuses.md)
- [Open bugs as expected failures](known-issues-as-tests.md)
- [What grows, and which fixed limits it can meet](growth-and-limits.md)

## Fixed bugs

One entry per bug: how it was found, its cause, the fix, the test and the cost. A few record why a bug is still open.
[The speed after these fixes](cost-of-the-fixes.md) is 9% below that of release 0.3.0.

### Clients and `submit`

- [Swift's `flush` aborted the application for a negative timeout](arguments-that-uniffi-refuses.md)
- [A C application that saved in the background never sent](c-calls-during-a-save.md)
- [Steady calls stopped a client from ever sending](calls-during-every-save.md)
- [`process_pending` returned before its session if the application called once a second](calls-during-the-first-pass.md)
- [A client's clock that stood still moved calls and single values](client-clock-that-stands-still.md)
- [A slow relay moved measurements to the previous epoch while no replica answered](disputed-epoch-without-a-replica.md)
- [`007` in one file and `7` in another were two clients](leading-zeros-across-files.md)
- [A forked child kept the directory of a killed application locked](lock-inherited-by-a-child.md)
- [A measurement with long labels aborted the application at every start](long-labels.md)
- [Equal maximums got different labels](notation-of-a-maximum.md)
- [Two numbers that a client reported wrongly](numbers-of-the-clients.md)
- [One directory counted as two clients in two languages](one-directory-two-clients.md)
- [Pages of earlier releases changed the totals of a shared store](pages-of-earlier-releases.md)
- [Python raised another exception than `ClientError`, with the value in it](python-invalid-text.md)
- [A Python worker process lost its last calls](python-worker-exit.md)
- [A refused call of a recorder went unreported, or ended a pass](refused-queued-calls.md)
- [A client that followed a released one lost its calls for 10 s](reopening-a-released-client.md)
- [Clients gave reports the long delay without need](reports-encrypted-again.md)
- [A round of evaluations lost its progress and its backoff](rounds-of-evaluations.md)
- [A failed save was never repeated without a pass, which undid an opt-out](save-without-a-pass.md)
- [Single values that missed their epoch, or counted in the next](single-values-at-the-end-of-an-epoch.md)
- [A resumed `submit` published one file of totals under two periods](submit-across-periods.md)
- [Three faults of the TypeScript client's shared store](typescript-drops-and-retries.md)
- [A report that had counted was announced as dropped](unconfirmed-reports.md)
- [Flushes with a timeout never left a hanging server](aborted-flush-keeps-a-hanging-server.md)
- [Without relays, the delays of one metric's reports added up](accumulating-delays.md)
- [A byte order mark made a second client](byte-order-mark-in-a-client-id.md)
- [A damaged IndexedDB made one client count twice](chromium-recreates-a-damaged-database.md)
- [Client IDs that were rewritten as numbers split or merged clients](client-ids-rewritten-as-numbers.md)
- [A backward clock step cancelled a flush](clock-step-and-flush.md)
- [A test counted more connections on a slow disk](connection-count-on-a-slow-disk.md)
- [A valid CSV file with bars around a column was refused](csv-column-between-bars.md)
- [Concatenated, sorted and truncated CSV files were misread](csv-misreads.md)
- [Sorted and concatenated CSV files were still misread](csv-rows-above-the-header.md)
- [Summary rows became clients, and surplus fields shifted values](csv-summary-rows-and-surplus-fields.md)
- [A damaged blob file of IndexedDB made `Client.open` reject permanently](damaged-indexed-db-blob-file.md)
- [A store whose first open met a full disk counted as lost](first-open-on-a-full-disk.md)
- [A flush slept for up to an hour](flush-and-concurrent-record.md)
- [A `fork` during another thread's call blocks the C client](fork-during-a-call.md)
- [A forwarded 410 was retried without a backoff](forwarded-410-loop.md)
- [A hanging randomness replica delays sealed reports](hanging-replica-delays-sealed-reports.md)
- [One hanging replica cost short sessions their held reports](hanging-replica-holds-reports.md)
- [Hedged evaluations kept a ready upload waiting](hedged-evaluations-starve-uploads.md)
- [A held report left while its key still existed](held-report-and-live-key.md)
- [An interrupted `submit` of 0.3.0 started again if its file repeated a client](import-digest-of-release-0.3.md)
- [An interrupted import of 0.3.0 was sent again from its first row](import-that-is-parsed-differently.md)
- [A truncated IndexedDB log gave one client a second secret](indexed-db-rollback.md)
- [A measurement reached another cluster that shared the store](measurement-for-another-cluster.md)
- [In Node, a stalled response body had no timeout](node-loses-the-timeout-of-a-body.md)
- [A failed opt-out undid another tab's later opt-in](opt-out-after-a-later-opt-in.md)
- [An opt-out in an outdated database was forgotten](opt-out-in-an-outdated-database.md)
- [A page with `maxSendDelayMs` expired another page's deferred measurement](page-expires-a-deferred-measurement.md)
- [A page without callbacks consumed another page's notifications](page-without-callbacks-consumes-notifications.md)
- [One TypeScript page took all the sessions of another](pages-with-different-metrics.md)
- [`process_pending` never sent if each pass had its own process](pass-per-process.md)
- [The client told the application whether it was in a secret sample](private-sample-disclosure.md)
- [A relay's slow clock moved measurements to the previous epoch](relay-clock-behind-at-the-rollover.md)
- [A resumed `submit` called skipped rows acknowledged](rows-of-an-interrupted-run.md)
- [The retry of a failed Rust `record` counted twice after a restart](rust-record-fails-after-its-write.md)
- [The C client did not save an opt-out during the backoff of a failed save](save-backoff-delays-an-opt-out.md)
- [After a lost state, one pass per process never reported again](single-pass-after-a-lost-state.md)
- [A wrong clock moved a single value to the next epoch](single-value-and-wrong-clocks.md)
- [A single value after an epoch's last session is dropped](single-value-at-exit.md)
- [A slow clock dropped an epoch's first single value](single-value-under-an-old-announcement.md)
- [A slow link from a relay to the replicas stopped its clients](slow-forwarding.md)
- [A client with a slow uplink repeated one large upload forever](slow-uplink.md)
- [A split upload disclosed private samples](split-upload-and-the-sample.md)
- [A frequent writer starved another process of a TypeScript `FileStore`](starved-file-store-writer.md)
- [`submit` sent a client's second value in the next epoch](submit-first-rows.md)
- [`submit` never completed over a slow uplink](submit-over-a-slow-uplink.md)
- [`submit` counted rows twice](submit-repeated-rows.md)
- [A restored cluster directory gave each client a second share](submit-restored-directory.md)
- [The README's example failed on a slow machine](submit-slow-start.md)
- [`submit` called refused rows acknowledged](submit-unacknowledged-rows.md)
- [Hanging replicas blocked a client whose relays forward evaluations](time-request-to-hanging-replicas.md)
- [A forward clock step expires a new TypeScript measurement](typescript-forward-clock-step.md)
- [A kill made the TypeScript client drop measurements without `onDrop`](typescript-kill-loses-drop-notifications.md)
- [A kill made the TypeScript client lose `state_lost`](typescript-kill-loses-state-lost.md)
- [An interrupted opt-out in the TypeScript client](typescript-opt-out.md)
- [The retry of a rejected TypeScript `record` counted twice](typescript-record-rejects-after-its-write.md)
- [The stricter CSV checks refused valid files](valid-csv-files-refused.md)

### Randomness and clocks

- [One clock that was behind stopped the epochs while a node was down](clock-behind-beside-a-dead-node.md)
- [A first start on mixed releases closed no epoch](first-start-on-mixed-releases.md)
- [Replacing `replica.key` revoked nothing](forwarding-token-revocation.md)
- [A randomness replica with a hung disk answered nothing](hung-randomness-disk.md)
- [A replica without a key raised the alert for different keys](key-alert-without-a-key.md)
- [The cluster committed a key that a reseed had replaced](missed-reseed.md)
- [Nodes with clocks ahead closed an epoch early](node-clocks-ahead.md)
- [One replica's wrong clock moved single values between epochs](published-replica-time.md)
- [A randomness replica on another service's data](randomness-state-of-another-service.md)
- [Two replicas with clocks ahead destroyed the week's key](replica-clocks-ahead.md)
- [One replica with a fast clock destroyed the key on its peer](slewed-replica-clock.md)
- [One node's clock froze the relays' configuration](slot-of-a-wrong-clock.md)

### Relays

- [Relays' batches wait for a majority of the metadata group](batches-without-a-metadata-majority.md)
- [A boot long after a forced removal marked a complete epoch](boot-after-a-forced-removal.md)
- [A boot of two new relays marks a complete epoch](boot-of-new-relays.md)
- [Outage IDs did not show which of two states was the later one](committed-relay-versions.md)
- [The drain timeout deleted confirmed reports](drain-timeout-keeps-waiting.md)
- [An intact journal was read as damaged](end-marker-on-its-own-page.md)
- [Relays with failing disks looked able to take uploads](failing-relay-disks.md)
- [Relays marked complete epochs](false-marks-by-relays.md)
- [A forced removal looked complete before the copies existed](forced-relay-removal-and-health.md)
- [A relay's former disk counted as synchronized](former-relay-disk.md)
- [Rollbacks that the commit notices missed](gaps-in-commit-notices.md)
- [A snapshot ended the handover for a removed relay](handover-by-an-unchecked-disk.md)
- [Checks that knew only the default schedule](health-of-named-schedules.md)
- [A relay without its copies answered 200](healthy-relay-without-copies.md)
- [A disk that hung in a journal's first write blocked the close](hung-first-commit.md)
- [A relay with a hung disk kept its files](hung-relay-disk.md)
- [Adding or removing relays marked a complete epoch](joining-relays.md)
- [Two ways to postpone a takeover](late-takeover.md)
- [Two faults made one upload arrive at once](linkable-relay-bursts.md)
- [A loss in an epoch that only the relays have started](loss-in-an-announced-epoch.md)
- [Moving two relays at once marks a complete epoch](moving-all-relays.md)
- [One outdated collector hid a relay's rollback](outdated-relay-versions.md)
- [A relay that had left kept receipts after their deletion was confirmed](receipts-after-a-handover.md)
- [Expired receipts returned after their epoch's deletion](receipts-after-a-power-loss.md)
- [A restarted relay saved receipts of a deleted epoch](receipts-of-a-deleted-epoch.md)
- [A relay on a slow link kept its files](relay-behind-its-schedule.md)
- [Bursts after a relay's restart or takeover](relay-bursts-after-a-takeover.md)
- [A relay's lost copies were not restored over a slow link](relay-copies-over-a-slow-link.md)
- [Damage that a start found counted as a lost disk](relay-damage-at-a-start.md)
- [A relay in a restart loop delivered late](relay-in-a-restart-loop.md)
- [A relay stopped reporting a loss after 255 directives](relay-loss-report.md)
- [A read error at a relay's start made an intact file damaged](relay-read-error-at-a-start.md)
- [A short outage of the storage destroyed both copies of a file](relay-read-errors.md)
- [Receipts outlived the deletion of their epoch](relay-receipts-after-deletion.md)
- [Two states of a relay's repair did not end](relay-repairs-that-did-not-end.md)
- [A relay that restarted with its clock behind repeated the delay](relay-restart-with-a-slow-clock.md)
- [A rollback without a boot needed no witness](relay-rollback-without-a-boot.md)
- [A further start, or a relay that was down since the snapshot, counted as a witness](relay-witness-across-starts.md)
- [A relay that was down counted as the witness of a snapshot](relay-witness-that-was-down.md)
- [Relays ignored the cluster after an old copy of a disk had voted](relays-after-a-rollback.md)
- [`relay remove` could not undo `relay add`](removing-a-relay-that-never-joined.md)
- [A repaired file counted as a lost disk](repaired-relay-damage.md)
- [A restart in a new mount namespace counted as a boot](restart-in-a-mount-namespace.md)
- [A retired metric's confirmed reports were discarded in the next epoch](retirement-in-a-reserved-epoch.md)
- [Retries after the removal of a relay](retries-after-a-removal.md)
- [Retries while one relay is missing (open)](retries-beside-a-missing-relay.md)
- [A rollback while the other holder is down](rollback-beside-a-stopped-neighbor.md)
- [Both holders of an upload lost their last writes, and nothing was marked](rollback-of-both-holders.md)
- [A restart of all collectors hid a relay's rollback](saved-relay-versions.md)
- [A segment that passed its verification and could not be read](segment-verification.md)
- [Uploads that wait longer than 10 minutes](simulator-repeats.md)
- [A backlog never crossed a slow link](slow-relay-link.md)
- [Sources at the limit, and sources of another epoch](sources-at-the-limit.md)
- [A spool belongs to one cluster](spool-of-one-cluster.md)
- [One collector throttled every relay](stalled-collector.md)
- [`status` said that clients can upload while no relay had a configuration](status-without-a-configuration.md)
- [Two relays started on each other's volumes](swapped-relay-volumes.md)
- [A takeover or a restart beside a broken link](takeover-beside-a-broken-link.md)
- [A takeover after a partition sent the delivered part at once](takeover-within-the-window.md)
- [A running third relay missed a rollback of the last seconds](third-relay-as-witness.md)
- [A returning relay delivered its files again](tombstones-of-a-returning-relay.md)
- [An error while reading a relay's origin counted as a lost disk](unreadable-relay-origin.md)
- [A snapshot beside an empty disk lost reports without a mark](unwitnessed-relay-disk.md)
- [The upgrade from 0.3 counted as a boot](upgrade-counted-as-boot.md)
- [Two gaps in the upgrade of relays of 0.2](upgrade-of-relays-of-0-2.md)
- [Listing the epochs stopped the relays' deliveries](view-reads-delay-batches.md)

### Nodes and collectors

- [Reads waited behind a backlog that was bounded only in bytes](backlog-in-time.md)
- [A relays' backlog overshot the disk reserve](backlog-on-small-disks.md)
- [A reveal loaded its whole group into memory](bounded-reveal-output.md)
- [A lagging node stalled without space for the log that it missed](catch-up-without-space-for-the-log.md)
- [A check of the shards waited for a collector, or for free space](check-needed-collector-and-space.md)
- [`status` was healthy although no node had a collector](cluster-without-a-collector.md)
- [A copied directory marked an epoch while nodes were replaced](copy-during-replacements.md)
- [An old copy of a disk voted after a timeout](copy-without-a-witness.md)
- [A damaged log passed for a torn write](damaged-sync-marker.md)
- [A node on another cluster's data directory destroyed or corrupted the results](data-directory-of-another-cluster.md)
- [A delayed ping of an earlier start was taken for a fork](delayed-ping-of-an-earlier-start.md)
- [An expiry hid a pending deletion](deletions-of-expired-epochs.md)
- [A destroyed log cost all replicas of its node](destroyed-log.md)
- [A directory marker in the bucket caused an endless loop of requests](directory-marker-loop.md)
- [With relays, an epoch did not close on disks that another program had filled](drain-on-filled-disks.md)
- [Early checkpoints took the space of a drain](early-checkpoints-during-a-drain.md)
- [No election completed with a slow fsync](election-with-a-slow-fsync.md)
- [A node that was cut off denied an epoch that had started](epoch-unknown-to-a-stale-node.md)
- [One file that could not be removed stopped all deletions](failed-unlink.md)
- [A flood during a rebuild stopped the cluster](flood-during-a-rebuild.md)
- [A node waited to catch up on shards that it had left](former-holder-stays-unready.md)
- [Nodes kept using the former location of the report log](former-log-location.md)
- [A full store does not free itself (open)](full-store.md)
- [Three gaps in the scrub that `node check-stop` requests](gaps-in-the-requested-scrub.md)
- [A shard that grew without its fifth node tolerated only one more failure](growth-without-a-node.md)
- [The resets of a long-lived HTTP/2 connection added up to the memory limit](http2-resets-add-up.md)
- [`/healthz` stayed 200 while the consensus thread hung](hung-consensus-thread.md)
- [A leader with a hung job kept leading](hung-leader-job.md)
- [A connection reset restarted the wait after a boot](interrupted-witness-wait.md)
- [A confirmed deletion left the epoch's key on the disks](key-in-freed-blocks.md)
- [A full storage node without replicas kept a closed epoch's key](key-on-a-full-node-without-replicas.md)
- [No node started with over 64 MiB of metadata](large-metadata.md)
- [The loss of a shard's last entry and the sync marker stayed unmarked](last-entry-lost-with-the-marker.md)
- [A write that had timed out stayed in the store after the deletion](late-write-outlived-deletion.md)
- [A leader with a slow fsync made every read fail](leader-with-a-slow-fsync.md)
- [A result file that the report log had lost was never uploaded again](log-lost-result-files.md)
- [A log that had lost its marker and its last second voted at once](lost-sync-marker.md)
- [A paused replica was its shard's only way to a majority](low-disk-voters.md)
- [An unverified copy marked an epoch that had not started](mark-before-the-start.md)
- [A clock that is ahead marks future epochs](marks-by-a-clock-ahead.md)
- [TLS handshakes and HTTP/2 frames took memory outside the listener's limit](memory-before-a-request.md)
- [A node's memory grew with its shards and open epochs](memory-per-replica.md)
- [A disk without a recorded origin voted at once after a restore](missing-origin.md)
- [A directory that moved during a rebuild marked a complete epoch](move-during-a-rebuild.md)
- [A node that received only small packets kept leading](mtu-black-hole.md)
- [One node without the store stopped every close](node-without-store.md)
- [Two defaults bypassed the quotas](open-defaults.md)
- [A replica that paused at its largest never resumed](paused-at-its-largest.md)
- [Idle connections to the peer listener took every descriptor](peer-handshakes.md)
- [A bad sector was retried forever](persistent-read-errors.md)
- [A rebuild never finished over a slow link](rebuild-over-a-slow-link.md)
- [A rebuild needed space for two copies](rebuild-space.md)
- [Another program took the reserve file](released-blocks.md)
- [Repeated appends filled a slow link](repeated-appends.md)
- [A report was accepted after the grace period](reports-after-the-grace-period.md)
- [A hung deletion blocked the release of the reserve file](reserve-behind-a-deletion.md)
- [A leader with a slow fsync resigned late](resignation-after-a-quorum-check.md)
- [A power cut during a close made the majority wait for a dead node](restart-during-close-waited.md)
- [A node deleted restored result files](restored-result-files.md)
- [Results that exceeded the reserve file blocked the close](result-space.md)
- [`status` was healthy while a new store lacked the closed epochs' results](results-missing-from-a-new-store.md)
- [Invalid shares in one metric delayed another's value](retries-by-metric.md)
- [The reveal of a very large group fills the disks](reveal-space.md)
- [A rolling restart refused reports on a loaded machine](rolling-restart-refusals.md)
- [Run files took every descriptor, and the verdict blamed the disk](run-descriptors.md)
- [A short rollback stayed unmarked if its epoch closed before the witness returned](short-rollback-of-a-closed-epoch.md)
- [Lowering the replication factor just after a failure stopped shards](shrinking-after-a-failure.md)
- [Shrinking a group with two nodes down stopped the epochs](shrinking-groups.md)
- [Four faults around the store stopped the cluster](slow-link-to-the-store.md)
- [A node with a slow link kept its shards](slow-node-link.md)
- [One repeated share delayed a large group for over 10 minutes](slow-retry-of-a-large-group.md)
- [A snapshot's sender kept every file open](snapshot-descriptors.md)
- [A spill took the space of a drain](spill-during-a-drain.md)
- [A stale collector discarded confirmed reports](stale-collector.md)
- [A delayed forwarded ping let an old copy pass its witness](stale-forwarded-ping.md)
- [A node that missed the cluster's growth never voted](stale-voter.md)
- [A failed start named no path](start-error-without-a-path.md)
- [`node check-stop` approved the node that forwarded between two others](stop-beside-a-broken-link.md)
- [`node check-stop` approved an erasure beside damage that the scrub had not reached](stop-check-after-recent-damage.md)
- [`node check-stop` approved stops that lost a majority](stop-check.md)
- [Closes waited although a node reached the store](store-through-a-peer.md)
- [The submitter token could add reports after the grace period](submitter-token-on-relay-routes.md)
- [A slow log write suspended replicas that the majority needed](timeout-of-a-slow-log-write.md)
- [A node without free descriptors refuses valid tokens](tokens-without-descriptors.md)
- [A transient read error hid a result file until the next start](transient-result-errors.md)
- [An old copy did not mark an epoch that it lacked](unmarked-epoch-that-a-copy-lacks.md)
- [Unread responses blocked a collector, and escaped the memory limits](unread-responses.md)
- [A volume without free inodes blocked a deletion](volume-without-inodes.md)
- [A node on a full volume wrote no vote](vote-on-a-full-volume.md)
- [A ping of another disk ended a snapshot's wait for its witness](witness-excluded-by-another-disk.md)
- [An intact witness was taken for one that had lost its replica](witness-that-is-no-voter.md)

### Recovery

- [Restored result files emptied a metric's archive file](archived-metric-lost-in-a-recovery.md)
- [A command's answer did not match what the report log had](command-before-its-snapshot.md)
- [`recover --lost-node` kept the lost nodes' configurations](configuration-of-a-lost-node.md)
- [A truncated backup replaced intact results for good](damaged-restored-result.md)
- [A recovery dropped an epoch that its survivor had never seen](epoch-unknown-to-the-survivor.md)
- [A recovery during a close raised `result_diverged`](false-divergence-after-a-recovery.md)
- [A fast clock during `recover` cost an epoch its grace period](fast-clock-during-a-recovery.md)
- [A forced close destroyed results that the report log had](forced-close-of-logged-results.md)
- [A fork and one lost disk stopped the cluster](fork-and-a-lost-disk.md)
- [No documented step used the former recovery key](former-recovery-key.md)
- [Restored result files published one metric's rows under another](late-mark-of-a-lost-close.md)
- [A recovery replaced the final results of a closed epoch](lost-close.md)
- [A lost majority of release 0.3.0 was neither fenced nor noticed](lost-majority-of-an-earlier-release.md)
- [A new metric showed the rows of one that a recovery had lost](lost-metric-index.md)
- [The store lost its newest objects, and nothing noticed](lost-newest-objects.md)
- [Three commands waited for each other](lost-node-with-a-lost-result.md)
- [A deletion was confirmed without a relay whose removal had been reversed](lost-readmission-of-a-leaving-relay.md)
- [An old copy lost a metric, and no relayed report counted](metric-lost-by-an-old-copy.md)
- [`status` was healthy with one copy of everything](one-copy-after-recovery.md)
- [A 404 from the store's proxy dropped logged reports for good](proxy-404-dropped-reports.md)
- [A shard served a lower count between the check and the rebuild](read-between-check-and-rebuild.md)
- [`recover` found no node once the first storage nodes were replaced](recovery-after-replacements.md)
- [`recover` timed out without a reason while a copied disk waited](recovery-behind-a-witness-wait.md)
- [A recovery during an upgrade used the rules of the earlier release](recovery-during-an-upgrade.md)
- [Another metric took the place of a lost one, and its reports were discarded without a mark](registration-while-a-metric-is-lost.md)
- [A deletion was confirmed without a relay that a recovery had lost](relay-unknown-after-a-recovery.md)
- [A restart right after `node accept-disk` undoes it](restart-after-accept-disk.md)
- [A restore of all nodes loses reports without a mark](restore-of-all-nodes.md)
- [A retired metric was active again after a recovery](retirement-lost-in-a-recovery.md)
- [A lost majority returned and acknowledged reports](returning-majority.md)
- [A rebuild sealed published rows again](secret-before-its-row.md)
- [An old copy gave a lost epoch no record after its grace period](skipped-epoch-of-an-old-copy.md)
- [An epoch that a recovery stopped passed as closed](stopped-epoch.md)
- [A throttled store stalled the rebuild at 0%](throttled-store-stalled-rebuild.md)
- [One missed restart left the report log without a usable recovery key](unfinished-recovery-key-replacement.md)
- [A recovery left epochs with lost reports unmarked](unmarked-recovery.md)
- [One unreadable object blocked the close, or a rebuild, for good](unreadable-object.md)
- [A transient read error turned a restored result file into a divergence](unreadable-restored-result.md)
- [An upgrade during an outage of the store lost reports without a mark](upgrade-during-an-outage.md)
- [`recover --lost-node` removed the survivors' URLs](urls-of-the-survivors.md)

### Queries and archives

- [Distinct values looked equal in a table](ambiguous-table-cells.md)
- [The archive took a proxy's 404 for a missing file](archive-behind-a-proxy.md)
- [A cluster adopted or overwrote another cluster's archive](archive-of-another-cluster.md)
- [A transfer of over 30 s never reached the archive](archive-over-a-slow-link.md)
- [A slow repair of the archive never finished](archive-repair-beyond-a-request.md)
- [A node served the values of a discarded result file](cached-values-outlive-a-discarded-result-file.md)
- [A contradicted constant attribute was still applied](contradicted-constant-attribute.md)
- [Two values had the same text in a CSV export](csv-escape-collision.md)
- [Small lists evicted the list of a cursor](cursor-evicted-by-small-lists.md)
- [A cursor selected an older list](cursor-of-an-older-list.md)
- [The dashboard misled across epochs and after a loss](dashboard-across-epochs-and-faults.md)
- [The dashboard made false statements](dashboard-statements.md)
- [Deleting an invalid manifest overwrote a complete archive](deleted-manifest.md)
- [A sum over rows was shown as a lower bound of clients](distinct-clients-of-a-breakdown.md)
- [An isolated node resolved `current` and `last-closed` to earlier epochs](epoch-names-at-an-isolated-node.md)
- [An expiry or an overwrite lost archived results](expiry-and-archives.md)
- [`epoch expire` deleted an archive within the report log's prefix](expiry-deleted-archive.md)
- [`--allow-unarchived` did not override a failing archive](expiry-with-a-failing-archive.md)
- [Exports of different rows had one name](export-file-names.md)
- [A failed export emptied the target of a symbolic link](export-through-a-link.md)
- [A failing archive went unnoticed](failing-archive.md)
- [A filtered trend dropped the earlier version](filtered-trend-across-versions.md)
- [An isolated node called an incomplete epoch final, and denied a registered metric](final-counts-at-an-isolated-node.md)
- [The expiry deleted the only copy of a hidden row](hidden-row-and-the-archive.md)
- [A hidden row stayed in other views](hidden-row-in-other-views.md)
- [An incomplete epoch expired without being archived](incomplete-epoch-in-a-shared-archive.md)
- [A resumed node resolved `last-closed` to an earlier epoch](last-closed-at-a-resumed-node.md)
- [A metric's total fell during a reveal](metric-total-during-a-reveal.md)
- [A metric was "not collected" while relays had its reports](not-collected-in-the-grace-period.md)
- [A trend of a number had a share of 0%](number-in-place-of-a-bucket.md)
- [An expiry without an archive printed plain success](plain-success-of-an-unarchived-expiry.md)
- [A private trend's 95% interval missed the true change near the threshold](private-change-near-the-threshold.md)
- [A published value was refused as a prefix](published-prefix-is-refused.md)
- [Quantile intervals excluded the truth without a metric's total](quantiles-without-a-total.md)
- [`query` printed the totals of an incomplete epoch as exact](query-prints-incomplete-totals-as-exact.md)
- [A trend of a range that is no bucket had a share of 0%](range-in-place-of-a-bucket.md)
- [A read-only archive directory stopped the nodes](read-only-archive.md)
- [A relative difference was cut at -100%](relative-difference-of-a-signed-mean.md)
- [The sealed remainder was too low while a parent lagged](remainder-of-a-lagging-parent.md)
- [`query --json` succeeded for a reordered page](reordered-page-as-json.md)
- [A return rate compared different fallbacks](return-rate-of-a-fallback.md)
- [The search missed equivalent spellings](search-folding.md)
- [An epoch that an old copy closes again blocks the archive](second-close-blocks-the-archive.md)
- [Result series did not show the mark](series-without-a-mark.md)
- [Eight stalled downloads blocked all exports of a node](stalled-downloads.md)
- [Printed steps and a missing mount destroyed the only copy of expired results](steps-that-erased-an-archive.md)
- [An exported breakdown did not say that it was a lower bound](summed-exports.md)
- [A joined trend showed "<50" for 80 clients](threshold-of-an-earlier-version.md)
- [Valid users were refused, and a limited token learned names](token-files-and-sign-on.md)
- [Reads of a metric's totals stopped the counting](totals-without-a-scan.md)
- [A trend mixed the states of an epoch, and refused a published prefix](trend-across-responses.md)
- [Routes ignored unknown parameters](unknown-parameters.md)

### Commands and setup

- [A server that failed to start sometimes aborted](abort-at-exit.md)
- [The checker rejected a configuration with a retired metric](checker-retired-metrics.md)
- [`up` stopped the cluster after its terminal had closed](closed-terminal.md)
- [Two commands could not be repeated after an outage of the store](commands-of-unknown-outcome.md)
- [Tests took an epoch's number for its index in the status](epoch-index-in-tests.md)
- [The verdict was healthy with expired certificates](expired-certificates.md)
- [The verdict was healthy after the nodes' certificates had expired](expired-node-certificate.md)
- [Imports accepted files with which no client could report](import-checks.md)
- [An interrupted command could not be repeated](interrupted-commands.md)
- [Servers that missed a rotation](missed-rotations.md)
- [Short epochs kept 1,441 epochs open](open-epoch-limit.md)
- [Documented steps left no collector, no seed or no usable service](operator-steps-that-broke-a-cluster.md)
- [`plan`'s likely range missed the truth](plan-range.md)
- [Two demos or benchmarks selected the same ports](ports-of-concurrent-demos.md)
- [`status` advised giving up a slow disk that the majority needed](remedies-for-a-slow-disk.md)
- [Removing the last collector made `node add` fail](removal-of-the-last-collector.md)
- [`relay remove` could leave one relay](removal-of-the-last-relays.md)
- [`node remove` left no collector, or fewer nodes than the replication factor](removals-that-left-too-few-nodes.md)
- [`certificates renew` issued from an expired CA](renewal-from-an-expired-authority.md)
- [`relay remove` refused a relay whose removal a recovery had undone](repeated-relay-removal.md)
- [`report-log set` reset the region, and refused the cluster's own log](report-log-set-defaults.md)
- [`relay add` reused a removed relay's name](reused-relay-name.md)
- [An added server lacked files and settings of the others](settings-of-an-added-server.md)
- [`report-log set` silently replaced a recovery key that was kept offline](silently-replaced-recovery-key.md)
- [Many wide metrics made the configuration too large for clients](size-of-the-definitions.md)
- [Standby keys that were used out of order stopped clients](standby-key-order.md)
- [A rotation of the CA cut off clients and relays, while the cluster was healthy](steps-during-a-rotation-of-the-ca.md)
- [`node add` could not be repeated](unknown-outcome-of-node-add.md)
- [One zone could stop the cluster after an accepted change](zone-check.md)
- [Small fixes of the listeners and commands](listener-and-command-fixes.md)

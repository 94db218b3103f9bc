# Witnesses outside the relays

**Problem.** If both holders of an upload lose their last writes, the epoch closed [without a mark](rollback-of-both-holders.md). The guesses that narrowed this gap [marked complete epochs](false-marks-by-relays.md).
[The earlier proof](relay-limits.md#three-relays-return-from-snapshots-at-once) that no fix exists assumes that two relays must confirm alone. This design drops that assumption. [The manual](../docs/relay.md#witnesses) describes the result.

## Who is the witness

Only the chosen option was built. The others fell to an argument.

| Option | Why not |
|---|---|
| A further relay | The failing seeds roll back three relays at once |
| The collectors alone | No receipt while the cluster is down |
| The randomness replicas alone | Another party must upgrade first, and a firewall or a flood of the public port would stop all uploads. With two replicas, one failure stops either the receipts or the starts. |
| The metadata, through Raft | Ten commits per second and relay, and no receipt without a majority |
| The collectors, and no witness during their outage | A start cannot tell "I confirmed uploads unwitnessed, and was rolled back" from a power loss of the site, so one of the two is judged wrongly |
| One flat set, in which any two store a version | A start must hear all but one. The loss of a zone takes a node and a replica, and then blocks the close. |
| **A majority of the collectors, or of the replicas** | Chosen. A start must hear half of each group. |

A relay has no address of the replicas unless it forwards evaluations. So each directive names their URLs and CA, which the collector has anyway. A collector that names other servers learns nothing from them that it does not get itself.

## What the witness stores

| Option | Why not |
|---|---|
| Each commit | It shows the time of each upload |
| An encrypted list of the journals' lengths, at a fixed interval | It needs no local save. But its size must be fixed, the relay must keep the state of its start until a late witness answers, and erased journals need a list of their own. |
| A version number | A restored relay soon counts past the lost number |
| **A version number, with the random token of the process that wrote it** | Chosen. The report has the last starts, so the witness compares by itself, in one round trip, and never overwrites a version that the disk lacks. |

The lengths stay on the relay, in the version's file. The state file has them too, but it lists every file of a backlog and needs two fsyncs, so ten saves per second were out of the question.
Two small files take turns instead. A disk that drops a journal's write but keeps the version fails the comparison with the list, and one that drops both fails that with the witnesses.

A stranger can reach a replica, and the cluster shares no secret with it. So an entry's key there is a secret of the relay. At a collector it is the disk ID, because a snapshot from before the upgrade has no such secret.

## Which witnesses a start asks

A fixed rule, such as a majority of `gateway_urls`, fails on documented steps: after `recover`, or before `relay update`, most of those URLs can be dead for good.
So the state file names the set, by node ID. A snapshot has an older set, so a change needs both quorums until both have a later version. Nodes that the cluster has removed are not awaited.

A start that needs the witnesses always would let an outage of the randomness service delay closes after a rolling restart. So intact neighbors that have restored their copies verify a disk too.

## What went wrong on the way

- The writer first asked the successor for its witnesses after the copy was confirmed. That added a round trip, which broke the limits of the tests with 150 and 300 ms. It now asks together with the commit.
- A successor that died between its fsync and its version would have failed the uploads of 100 ms. The other successor now gets those too.
- A journal was erased 3 s after its segment had reached another holder. If that holder lost power at once, and its last writes with it, no witness had a later version. The journal now stays until one has:
  `journal_stays_while_no_witness_covers_the_copy_of_its_segment`.
- A disk kept only its last 16 starts. An independent, model-run test restarted restored relays 20 times while no witness answered. The witnesses' version was then older than every start, so they accepted the disks, and the epoch closed as complete with 0 of 10 reports.
  Starts are now dropped only once the disk is verified: `restarts_without_a_witness_hide_no_rollback`. The same review found that a witness which once failed to read its file could later prefer a disk's older slot.
- The new timing exposed two older bugs. An append that failed twice in a row failed its uploads, so it is now repeated twice. And a relay that restarted just before its neighbor died vouched for a log that it had not recovered, so 54 retries were stored a second time with the normal delay.

## Cost

One run each of `asterism benchmark --reports 30000 --rate 2000`, with TLS, on five cores of a busy machine. "Before" is a release build and "after" a development build, so the CPU figures are upper bounds.

| | Before | After |
|---|---|---|
| Confirmation p50, p99, maximum | 3, 37, 49 ms | 105, 157, 180 ms |
| Network bytes per report | 2,568 | 2,630 |
| Idle CPU of a relay, a node, a replica, in % of a core (before: 4e64663c) | 1.3, 2.4, 0.3 | 3.3, 4.8, 1.5 |

The CPU time, the traffic and ten fsyncs per second on each relay do not grow with the load. A witness gets ten requests per second from each relay that uses it, and does at most 50 fsyncs.
A receipt also needs a round trip to a majority of witnesses, which matters with several regions. That was not measured. A relay holds each upload and its connection about 0.1 s longer.

| Availability | Before | After |
|---|---|---|
| Any one server is down, or the whole cluster, or the whole randomness service | Receipts | Receipts |
| The cluster is down, and so is one of two replicas, or the relays cannot reach them | Receipts | Refusals |
| A relay boots beside a dead one | It counted as missing, unless that one was down before | It is verified at once |
| Two neighbors restart, and most of their replicas have gone down since, or in the 30 s before | The close went on | The close waits for a replica |

Rolling upgrades from 4e64663c and from 0.3.1, with TLS and 1,000 reports/s, each counted all 30,000 reports.
The fuzz target `spool_file`, which now reads versions and reports too, ran 3.2 million inputs in 3 minutes without a failure.

## What remains

- A witness that has lost its file says so, and does not count while another may still answer. Once all have answered, the disk is trusted, unless it is a copy of the files. So a rollback of both holders stays unmarked if every witness of that version loses it too. Marking would hit every recovery of the cluster beside restarted relays.
- A snapshot that includes a running relay's memory keeps its token. It shows only to a peer or a collector that has seen a later version of the state file.
- A report leaves 25 ms after its save has started. A disk whose fsync takes longer under load can show a witness that it is busy.

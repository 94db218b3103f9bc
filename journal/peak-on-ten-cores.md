# The peak on ten cores

## Problem

The target is 90,000 reports/s on an epoch's first day, on 10 server cores, with one server of each kind down, for 20 minutes, with the production delay and quotas.
[Release 0.2](peak-on-separate-machines.md) needed 16 cores. Commit 2128352 confirmed 88,000 reports/s on 10, in 4 s at the median and 48 s at the 99th percentile. Its relays were overloaded, although each used only 0.8 of its core.

## A saturated relay at 0.8 cores

In a rehearsal of 0a8c9dc, which was stopped unverified, two relays again used 0.75 to 0.8 cores, and sessions were refused. They were pinned to their VM's last core, which had no idle time.
`/proc/interrupts` showed that this core serves the disk and the network's input, and `perf` gave 11% of it to a virtio worker and 4% to the tunnel. `nice -n -20` changed nothing.
Core 1 has almost no device interrupts. There the same relays used 0.6 to 0.7 cores, and refused nothing in the first 40 s. Which core the run of 2128352 used was not recorded.

## Method

Each server had its own VM and ran as `nice -n -20 taskset -c 1 asterism serve`. Relays' VMs had 4 vCPUs and the others 3, all AMD EPYC of family 26, model 2, with AVX-512 IFMA.
One server of each kind, on a VM with one vCPU, got SIGKILL before the load, so its machine refused connections. The settings were those of `init --hosts … --randomness-hosts … --relay-hosts …`, with the
[address header](../docs/simulator.md#several-machines). Six VMs with 6 vCPUs each ran this, and each latency is that of the worst one:

```sh
asterism simulate --directory cluster --path mixing --first-day --reports 108000000 --seed 1 --partition $I/6 --rate 15000 --threads 4 \
    --start-at $UNIX_TIME --prepared-reports 300000 --address-header x-forwarded-for --stall-timeout-s 900 --verify
```

## Results

Both runs were verified. They had different VMs, so they do not compare the commits.

| | 0a8c9dc | 96a8c22 |
|---|---|---|
| Reports/s, lowest and highest minute | 89,300, 90,600 | 88,900, 91,000 |
| Last confirmation, s | 1,200 | 1,264; all but 0.01% by 1,200 |
| Confirmation p50, p99, p99.9, ms | 74, 2,419, 3,842 | 49, 263, 374 |
| Session p50, p99, p99.9, ms | 105, 2,486, 3,895 | 86, 454, 2,402 |
| Longest session, s | 150 | 278 |
| Evaluation p50, p99, ms | 26, 105 | 26, 281 |
| Connections that the relays closed for overload, and their 503 responses | 17,700, 104,000 | 30,100, 28,800 |
| `duplicate` | 8,200 | 0 |
| Cores of each relay in the last 10 minutes | 0.71, 0.73, 0.86 | 0.62, 0.68, 0.85 |
| Of each replica | 0.80, 0.82 | 0.87, 0.91 |
| Of each node | 0.48, 0.57 | 0.43, 0.47 |
| Of all seven, and of their whole VMs with the tunnels | 5.0, 10.8 | 4.8, 9.7 |
| Highest RSS of a relay, replica and node, MiB | 632, 53, 1,311 | 438, 56, 1,416 |
| Highest disk use of a relay and a node, GiB | 7.7, 5.5 | 6.9, 5.1 |
| Reports per server CPU-second | 18,100 | 18,500 |

**The first run.** For about 6 minutes, one relay's VM lost 0.25 to 0.58 cores to its host, and that relay sent all the 503 responses. It retransmitted as the [slow relays of a large cluster](thirty-relays.md#the-cause-of-the-tail) did.
The collectors acknowledged exactly 108 million reports, so the duplicates arose inside the cluster. The simulator samples no reveal lag through relays, but all rows matched 484 s after the last confirmation.

**The second run.** The replicas were the bottleneck: both used their whole core in two periods of about 30 s. After the normal delay, 810 reports were still in the spools.
The relays were restarted with their clocks 18 hours ahead, and then delivered them.

Those are the uploads of about 33 sessions, and the relays had closed exactly 33 idle connections. The likely cause is in the simulator, and [was fixed later](simulator-repeats.md): a session keeps its connection to the relay while it
waits for the replicas, and does not notice that the relay has closed it. Its upload then has an unknown outcome, and the retry is a repeat.

## Summary for release 0.3.0

Ten single-core servers, with one of each kind down, confirmed **90,000 reports/s** for 20 minutes of an epoch's first day, with the production delay and quotas.
In both runs, all 108 million reports counted exactly once. **There is no headroom:** refusals delayed a few sessions, under 0.1%, by up to 5 minutes.

| | Commit `0a8c9dc` | Commit `96a8c22` |
|---|---|---|
| Confirmation p50, p99 in ms | 74, 2,419 | 49, 263 |
| Session p50, p99 in ms | 105, 2,486 | 86, 454 |
| Cores used by the busiest relay, replica and node | 0.86, 0.82, 0.57 | 0.85, 0.91, 0.47 |
| Highest RSS of each kind in MiB | 632, 53, 1,311 | 438, 56, 1,416 |
| Highest disk use of a relay and a node in GiB | 7.7, 5.5 | 6.9, 5.1 |

Of 4 relays, 3 replicas and 3 nodes, each was pinned to one core of its own AMD EPYC VM (family 26, AVX-512 IFMA). Device interrupts and
the network's user-space tunnels ran on further cores. Six machines ran [the simulator](../docs/simulator.md#several-machines), and each latency is that of the worst one.

The runs differ mainly in their VMs: in the first, a host slowed one relay. Its counts were complete 484 s after the last confirmation. In the second, 810 reports then still waited in the relays'
17-hour delay for repeats, so the relays were restarted with their clocks ahead.

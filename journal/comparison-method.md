# The ratio to Constellation depends on the core count and the client

## Problem

The first [comparison](../docs/comparison.md) gave 2.5 times Constellation's reports per CPU-second for `girasol` and 2.0
for `deep`. It used commit 16d2e2a, 350,000 and 70,000 reports, and three cores of a VM at a load average of 90 to 115.
Repeating it on d9dfaaf with 1,050,000 and 315,000 reports on eight cores gave 4.7 and 4.0. The code, the size and the
cores had all changed, so the difference could not be attributed to the code.

## Options

Reports per server CPU-second, medians of three, on a shared VM:

| Setup | Asterism, `girasol` | Constellation | Asterism, `deep` | Constellation |
|---|---|---|---|---|
| 16d2e2a, small runs, 3 contended cores | 20,759 | 8,216 | 10,057 | 5,053 |
| d9dfaaf, 8 cores | 40,698 | 8,578 | 14,292 | 3,563 |
| d9dfaaf, 1 core | 21,703 | 9,624 | 10,328 | 4,104 |

The one-core series was meant to give Constellation its best case, and it gained 12 to 15%. The larger effect was not
expected: Asterism lost 47% and 28%. Three nodes and a simulator that seals during the run then share the core, and a run
takes about nine times as long. The probable causes are smaller commits and more timer work per report; the runs were not profiled.

The collector's worker count was a wrong guess at a handicap for Constellation. With 8, 3 and 1 workers on eight cores, one
`girasol` run each gave 7,902, 7,994 and 7,867. The comparison uses 3.

Building Asterism without AVX-512 IFMA, so that both randomness services use AVX2, lowered that ratio from 2.0 to 1.3.

## Choice

That comparison, of the nodes alone, stated both core counts and both curve backends. CPU time per report is not independent of the
available cores, and the rise from 2.5 to 4.7 is not a measurement of a gain in the code.

## The whole path

Those figures left out TLS, randomness and relays, which are most of the cost. The comparison now counts them on both sides, on eight
cores only. Its tables of the nodes alone, of randomness and of client cost described older code, and were removed.

| Question | Options | Choice |
|---|---|---|
| Constellation's client pattern | A handshake per request, Brave's intervals against an idle timeout, or one connection per session | The last two. The pattern alone changes its `girasol` figure from 724 to 2,080 reports per CPU-second, so one ratio would mislead. |
| Constellation's version | d81a3bd or e5e2f87 | e5e2f87. The newer commit needs `star-constellation` 0.5, which the registry did not offer. |
| Asterism's offered rate | The default of 35,556 reports/s for eight cores, or 15,000 | 15,000, near the rate of Constellation's batching pattern. With IFMA, one run at each gave 7,625 and 7,533. With AVX2 the default rate caused 8,041 failed randomness requests and gave 4,790 against 5,347; that run stays in the table. |
| Size | 175,000 or 350,000 `girasol` reports | 350,000. One trial at the smaller size gave 7,099 against 2,205 with batching. |

In the third `girasol` round, CPU time per report rose 1.3 to 1.8 times on both sides. A test suite had started on the machine, which is
the probable cause, but the load average did not rise. The mock broker used 1 to 101 CPU-seconds per run, so it says nothing about Kafka's
cost, and is not counted. The measured Asterism commit precedes the spool's [last optimizations](whole-path.md) and the fix of the
randomness replicas' early overload (d29d1fb).

## Release 0.2

Commit f894da3 received 350,000 `girasol` reports at 15,000/s, or 105,000 `deep` reports at 6,000/s, on eight cores of a shared VM at a
load average of 5 to 43. Each cell has the runs in order. `ASTERISM_CURVE_BACKEND=avx2` gave the AVX2 rows.

| Reports per server CPU-second | `girasol` | `deep` |
|---|---|---|
| Asterism, with AVX-512 IFMA | 7,625 / 7,533 / 4,199 | 1,548 / 1,582 / 1,620 |
| Asterism, with its lanes set to AVX2 | 4,790 / 5,347 / 3,891 | 1,333 / 1,134 / 1,276 |
| Constellation, Brave's pattern | 734 / 724 / 435 | 338 / 340 / 433 |
| Constellation, batching pattern | 2,261 / 2,080 / 1,545 | 797 / 795 / 813 |

| Ratio of medians (lowest within a round) | `girasol` | `deep` |
|---|---|---|
| IFMA to Brave's pattern | 10.4 (9.7) | 4.7 (3.7) |
| IFMA to the batching pattern | 3.6 (2.7) | 2.0 (1.9) |
| AVX2 to Brave's pattern | 6.6 (6.5) | 3.8 (2.9) |
| AVX2 to the batching pattern | 2.3 (2.1) | 1.6 (1.4) |

| µs per report in the median run | `girasol` | `deep` |
|---|---|---|
| Asterism with IFMA: relays + randomness + nodes | 60 + 35 + 38 | 232 + 176 + 224 |
| Brave's pattern: nginx + randomness + collector + aggregator + PostgreSQL | 837 + 308 + 113 + 103 + 19 | 1,501 + 838 + 286 + 203 + 109 |
| Batching pattern: the same | 117 + 236 + 48 + 68 + 12 | 219 + 648 + 105 + 184 + 98 |

## Release 0.3, on an idle machine

The targets were 7 times the batching pattern for `girasol`, and 4 times for `deep`. [The results](../docs/comparison.md) are 7.4 and 6.3.
The runs are 4 and 5 times as large as before, the machine differs, and the driver was rewritten, so the rise from 3.6 and 2.0 is not the code's gain alone.
Constellation's own medians rose by 4% and 21%. [Performance](../docs/performance.md) compares the two releases directly. The AVX2 rows were not repeated.

Two defects in the new setup affected Constellation, and were fixed:

| Symptom | Cause | Fix |
|---|---|---|
| In a trial of Brave's pattern with 50,000 reports on contended cores, nginx used 5,113 µs per report | The driver's TLS library preferred P-384 | X25519 only: 667 µs on idle cores |
| The first `girasol` run of the series ended on a 502 response | Probably nginx reused a connection while the collector closed it after 5 idle seconds. The log was not kept. | An upstream idle timeout of 3 s, from the second round. It did not recur. |

That round was repeated for both sides; Asterism's unpaired run gave 17,172 reports per CPU-second. Full-size trials before the series gave
Constellation 2,280 for `girasol` and 1,123 for `deep`, its best runs, and Asterism 79aad37 16,845 for `girasol` at 20,000/s. The VM's speed
drifted: `star-randsrv` went from 526 to 690 µs per `deep` report in 30 minutes. Asterism's worst runs are 7.0 and 5.1 times Constellation's best.

## Release 0.4

[The results](../docs/comparison.md) are 8.3 and 6.7, against 7.4 and 6.3 for release 0.3.0, which took 16,142 and 6,053 reports per CPU-second where Constellation took 2,167 and 967.
The driver was written again, the runs are half as large, and the processor differs, so the rise is not the code's gain alone. Constellation reached 12,400 to 15,200 `girasol` reports/s, and 8,800 to 9,200 of `deep`.

# The baseline

The tag `baseline` is commit 2dfc56995c6eaa24e19116bb798d70ae84f628ac, the first on which the whole pipeline passed
verification at size. Later versions are measured against it.

One run each of `asterism benchmark`, three nodes and the real randomness service on one 32-core AMD EPYC
virtual machine. Other work kept the load average between 30 and 40, so the CPU figures and latencies
are pessimistic. All three runs verified exactly.

| Arguments | Reports per server CPU-second | Other figures |
|---|---|---|
| `--reports 20000000 --batch-size 1000` | 192,326 | 1.08 M reports/s, 56 B of disk per report and node |
| `--workload deep --reports 5000000 --batch-size 1000` | 20,330 | 678 B of disk per report and node; limited by 11 M randomness evaluations |
| `--reports 2700000 --rate 90000 --batch-size 1` | 16,074 | 89,858 reports/s sustained, none refused, p99 104 ms; 28% of a bare hyper echo |

# Two demos or benchmarks selected the same ports

**Found by** an intermittent failure of `benchmark_verifies_a_rollover_through_relays_of_a_separate_operator` in CI.

**Symptom.** A node of the benchmark exited with "cannot listen on 127.0.0.1:9099: Address already in use".

**Cause.** `demo` and `benchmark` checked that 100 ports were free, but their servers bound them only later. Two commands that started together selected overlapping ranges with a probability of 8%.

**Fix.** The ranges start at multiples of 100. The command binds the first port for UDP, as a lock, until it exits. The port allocators of the four test harnesses already held such a lock.

**Test.** `clusters_that_do_not_listen_yet_get_disjoint_ports`.

**Cost.** None. At most 25 such commands run on one host at a time, as before.

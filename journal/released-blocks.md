# Another program took the reserve file

**Found by** an independent, model-run test.

**Symptom.** Another program kept taking all free space of the nodes' volumes. After some minutes reads stopped, and the epoch did not close until that program freed space.

**Cause.** Each failed save released half of the reserve file, and the file system gave those blocks to the other program. Nothing was left for an election or for the close.

**Options.**

| Option | Assessment |
|---|---|
| Keep the close's part until the close | The other program takes it then, and reads still stop |
| Write logs, checkpoints and results into preallocated files | Every format would need to tell its end from stale bytes |
| **A release frees no block. A write that fails for lack of space truncates the file by its own size, and is repeated at once.** | Chosen. The released blocks count as free space, so all rules about when to release are unchanged. |

Each save of the node state replaces a file, whose old blocks would go to the other program. So each job ends by growing the reserve file again by what has become free.
Once the volume has half of the reserve free, the released blocks go back to it.

**Tests.** `program_that_keeps_writing_leaves_the_reserve_file_to_the_close`, `reads_elections_and_closes_go_on_beside_a_program_that_never_stops_writing`, which takes all free space every 10 ms through two closes,
and `test_reads_and_the_close_go_on_beside_a_program_that_never_stops_writing` on real processes.

Three tests of the simulation had measured the volume's free space, and now measure the node's, which includes the released blocks. A scenario had waited for the other program to consume the file, and now truncates it.

**Limits.** The other program can still win the instant between a truncation and the write, or take what a long job has freed before that job ends. A copy-on-write file system may report the lack of space only at the fsync, which cannot be repeated.
A volume or quota of the node's own avoids both.

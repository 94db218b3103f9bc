# Results that exceeded the reserve file blocked the close

**Found by** an independent, model-run test of the cluster.

**Symptom.** After another program had filled the volumes, an epoch with 48 MB of rows stayed `closing`, with its sealed data.

**Cause.** The space for the result files was only subtracted from the free space. The file that holds space back from other programs had a constant size, 32 MiB by default.

**Fix.** The file grows with the bound on the result files, in short steps, and the close releases it if the free space does not suffice.

**Test.** `epoch_closes_after_another_program_has_filled_the_disks`.

**Cost.** Each node writes zeros of twice the size of its published rows once per epoch. That space was already withheld from reports.

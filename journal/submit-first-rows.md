# `submit` sent a client's second value in the next epoch

**Found by** an independent, model-run test of the clients.

**Symptom.** For a metric with one value per client, a file whose chunks fell into two epochs published the 60 second rows of its clients.

**Cause.** The first row was selected per chunk. Between chunks only the epoch's record of shares excluded a client, and a new epoch clears it.

**Fix.** The first rows are selected while the file is read, so `--dry-run` also prints only those.

**Test.** `modes::submit_selects_the_first_rows_before_it_forms_chunks`.

**Cost.** The client IDs of such a file are in memory twice while it is read.

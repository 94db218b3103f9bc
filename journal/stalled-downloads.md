# Eight stalled downloads blocked all exports of a node

**Found by** an [independent, model-run test](figure-combinations.md).

**Cause.** An export keeps one of 8 permits while it waits for its reader, until the connection's timeout of 120 s.

**Fix.** A waiting export ends the download that has stalled for the longest time, once that is 8 s. The stream ends with an error, so no file looks complete.
A shorter timeout for all would end a paused download that hinders nobody. Releasing the permit during a stall would leave the scans' memory unbounded.

**Test.** `stalled_download_yields_to_a_waiting_export_and_ends_with_an_error`.

**Cost.** While all 8 permits are taken, a reader that takes less than one chunk of 256 KiB in 8 s can be ended too.

# No election completed with a slow fsync

**Found by** an independent, model-run test of the nodes.

**Symptom.** One of three nodes was down, and each fsync of another took 2.1 s. Groups with a leader kept committing, but the next epoch's shards never elected one, so its reports stayed on the relays.

**Cause.** A vote needs the candidate's fsync and then the voter's. The election timeout was a fixed 1 to 2 s, so each vote arrived after the next campaign had begun.

**Fix.** The timeout doubles with each term that ends without a leader, up to 16 times its length. Only a successful pre-vote starts a term, so a partition or a node that is down causes no backoff.

**Tests.** `elections_complete_with_a_slow_fsync_in_every_majority`.

**Cost.** After two failed elections in sequence, the third starts 2 to 4 s later instead of 1 to 2 s.

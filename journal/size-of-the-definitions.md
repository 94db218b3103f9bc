# Many wide metrics made the configuration too large for clients

**Found by** a review of the code.

**Symptom.** A cluster accepted 7,000 metrics with 16 long attribute names each. `/v1/config` then exceeded the 16 MiB that clients read, which stops `submit` and every client without mixing relays, for all metrics.

**Cause.** Only the number of metrics was limited, to 16,384, and a definition can have over 2 KiB.

**Fix.** `init` and the operator API refuse a new metric if the active definitions would exceed 12 MiB of JSON. A retirement frees its share, and repeating a registration always succeeds.
The check precedes the proposal, so the replicated rules are unchanged. A node validates one registration at a time. The other 4 MiB are the margin for
registrations that its view lacks, each with a body of at most 1 MiB.

**Tests.** `registration_keeps_the_active_definitions_below_the_response_limit_of_clients` and `init_refuses_definitions_above_the_response_limit_of_clients`.

**Cost.** A cluster with 12 to 16 MiB of definitions must retire metrics before it registers another.

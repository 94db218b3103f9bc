# The resets of a long-lived HTTP/2 connection added up to the memory limit

**Found by** a review of the code.

**Symptom.** A listener with a memory limit of 1 MiB closed a connection on which it reset 50 streams per minute. A response that precedes the end of its request causes such a reset.

**Cause.** The [estimate of h2's tables](memory-before-a-request.md) counted every reset of the connection's life, up to 8 MiB. h2 keeps a reset stream for 5 s, and then reuses its entry.

**Fix.** The estimate has the most resets of two consecutive windows of 10 s.

**Test.** `resets_of_a_long_lived_connection_do_not_add_up_to_the_memory_limit`.

**Cost.** One clock reading per reset.

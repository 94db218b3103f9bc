# TLS handshakes and HTTP/2 frames took memory outside the listener's limit

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** Each connection could hold an incomplete ClientHello of 64 KiB, an incomplete HTTP/2 head of about 100 KiB, or the table entries of 1,024 malformed streams.
Only `max_connections` bounded the sum, and `request_memory_mib` evicted none of them.

**Cause.** The listener counted memory only from the first plaintext byte, and for HTTP/2 only from a request that reached the service.

**Fix.** From its first byte, a handshake counts like an incomplete request, with 16 KiB plus twice its input. h2 does not report its memory, so the listener follows the frame headers
in both directions. It counts an incomplete head, each stream that the server resets, a blocked write, and each frame that arrives while the write is blocked.
Lowering h2's limit on resets was rejected: it covers a connection's whole life, so it would eventually close a relay's.

**Tests.** In `crates/http/tests/listener`: `incomplete_handshakes_count_toward_the_memory_limit`, `incomplete_heads_count_toward_the_memory_limit` and `malformed_heads_count_toward_the_memory_limit`.

**Cost.** Two or three more locks of the eviction queue per handshake. Under memory pressure, a slow handshake loses its connection.
The fixed buffers of an established connection, including one incomplete TLS message, are still bounded only by `max_connections`.

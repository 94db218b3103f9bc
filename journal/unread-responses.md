# Unread responses blocked a collector, and escaped the memory limits

**Found by** an independent, model-run test of the counting path.

**Symptoms.** One HTTP/2 connection that read no response made a collector refuse every report for as long as it stayed open. Unread Oblivious HTTP responses
raised a node's memory by over 2 GiB and a relay's by over 1 GiB, and 5,000 idle connections kept 1.3 GiB.

**Causes.** A batch's statuses counted toward the collector's admission memory, from which nothing is evicted, and any other stream restarted the connection's idle timer.
No other response counted at all. Without vectored writes, hyper copied each response into a buffer that it never shrinks.

**Fix.** The listener counts every response above 4 KiB until it is written, unless all connections share its buffer, and a connection whose write is blocked is evicted like an incomplete request.
An HTTP/2 connection may hold half of the listener's limit. Beyond that its stream is reset, because an eviction would end the requests of a relay's other clients too. Its oldest unread response has its own
deadline. A relay counts a gateway's response while it reads it. hyper now queues buffers, and the stream joins a head with the first 16 KiB of its body.

| Growth of the peak RSS, one run of a development build | Before | After |
|---|---|---|
| 8,000 unread gateway responses of 260 kB | Over 2 GiB | 40 MiB |
| 5,000 at a relay | Over 1 GiB | 228 MiB |
| 5,000 idle connections | 1.3 GiB | 90 MiB |

**Tests.** In `crates/http/tests`: `http2::other_streams_do_not_extend_the_time_for_reading_a_response`, `http2::unread_responses_are_limited_per_connection_and_per_listener`,
`response_memory::oldest_unread_response_is_evicted_for_a_new_one` and `idle_connection_keeps_no_copy_of_its_response`.

**Cost.** Two small allocations per HTTP/1.1 response outside the fast path. Under memory pressure, a slow reader loses its connection.

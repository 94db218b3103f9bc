# A client with a slow uplink repeated one large upload forever

**Found by** an independent, model-run test of the clients.

**Symptom.** With 256 pending reports (230 kB) and 40 kbit/s, the Rust and TypeScript clients delivered none in 150 s.

**Cause.** An upload was always as large as the protocol allows, and each attempt ran into the timeout of 30 s.

**Fix.** After two unknown outcomes, the reports of an upload above 16 KiB go in uploads of at most half as many, down to 8. The count is stored with the reports, so it also works for runs that end before
the timeout, and it ends with their delivery. Refusals do not count. The stored formats keep their versions.

**Tests.** `slow_uplinks.rs` and `slow-links.test.ts`.

**Cost.** One more write of the state per large upload. The halves are repeats, so relays hold them longer, and they are duplicates if an unanswered attempt was stored.

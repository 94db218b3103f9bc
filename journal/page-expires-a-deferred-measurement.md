# A page with `maxSendDelayMs` expired another page's deferred measurement

**Found by** an independent, model-run test of the clients.

**Symptom.** A page with the default settings recorded after its session. 1.2 epochs later, a page with another metric and `maxSendDelayMs` dropped that measurement from their shared store.

**Cause.** Only a session budget defers a measurement, which is then kept for five epochs. The TypeScript client applied its own setting to the entries of all pages.
The Rust core had the same mistake: it applied its own setting to an earlier run's queues, and assumed no budget for those of another schedule.

**Fix.** An entry stores whether its recorder has a session budget. Earlier releases ignore that field. The Rust core uses the budget that it has stored for that schedule.

**Tests.** "a page without a session budget keeps another page's deferred measurement" in `sessions.test.ts`, `client_with_another_schedule_keeps_a_deferred_measurement` and `client_with_max_send_delay_keeps_only_a_deferred_measurement`.

**Cost.** About 20 bytes per pending TypeScript measurement. The deferred values of an abandoned schedule stay in the store for five epochs instead of one. So do those of a Rust client with `max_send_delay` whose store once had a budget.

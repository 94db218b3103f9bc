# One TypeScript page took all the sessions of another

**Found by** an independent, model-run test of the clients.

**Symptom.** Two pages with different metrics shared a store. The one that ran second on each day delivered nothing for a whole epoch.

**Cause.** The store had one budget of sessions per schedule, but a session sends only the measurements of its page's metrics.

**Fix.** Each list of metrics has its own budget. The first page to use the store takes over the budget of an earlier release. The Rust and C clients have one list per store.

**Test.** "pages with different metrics and one store each have their sessions" in `sessions.test.ts`.

**Cost.** A store has up to 8 sessions per epoch for each list of metrics, so an update that changes the list starts a new count.

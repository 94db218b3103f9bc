# Clients gave reports the long delay without need

Found by reading both clients, in the search for a fix of [late retries](retries-beside-a-missing-relay.md). An upload whose reports were sent in other bytes before waits for up to 17 hours, and is a duplicate if the first one was stored.

| Symptom | Cause | Fix |
|---|---|---|
| After an unknown outcome, all relays refuse, and the session ends. The next one encrypts the reports again. | Any refusal discarded the saved envelopes, so that they would not link two sessions | Only the refusal of an upload without an unknown outcome discards them |
| A new measurement is confirmed, and waits for hours | It shared an upload with reports that were encrypted again | It goes into the session's next upload |

**Tests.** `refusals_after_an_unknown_outcome_keep_the_envelopes_for_the_next_session` and `later_session_sends_the_same_envelopes_to_the_same_relay_once_per_epoch`, and their equivalents in TypeScript.

**Cost.** Such a session has one more upload. A relay still links at most two sessions of a client per epoch.

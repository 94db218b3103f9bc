# Checks that knew only the default schedule

Independent, model-run tests found the first four, and suspected the last.

| Bug | Cause | Fix |
|---|---|---|
| A relay without the current epoch of a named schedule refused its uploads, and `/healthz` was 200 | The check read only the default schedule | It checks the document, the keys and the admission of each schedule that the relay has served |
| A replica that refused a named schedule's key was "serving" | The check shared the code of `/v1/keys`, which leaves such a schedule out. The gauge read the default schedule, and `randomness status` ended at its first error. | One check of all schedules, for `/healthz` and the gauge. The command prints every schedule. |
| A relay took failed replicas for healthy | Its check asks for the last epoch, which now belongs to an unknown schedule, and got 425 before any look at the state | A replica answers 425 only if it is healthy. That also repairs the relays that are not upgraded. |
| A replica with an outdated `config.toml` kept a schedule's ended keys | It opened only the configured schedules | It refuses to start beside the seed of another |
| A replica without peers replaced a named schedule's damaged seed | Permission to generate a first seed also covered a damaged one | It refuses to start, as for the default schedule |

A schedule that has never had a key or a document fails no check, so that adding one stops nothing. Neither does a named epoch that a recovery has stopped: at first that failed every relay for up to a month, as an independent, model-run test showed. `/v1/keys` and a relay's configuration still serve the other schedules.

**Tests.** `named_schedule_that_was_served_must_have_its_current_document`, and `schedules.rs` in the tests of the randomness service.

**Cost.** With a daily schedule, all relays fail `/healthz` after one to two days without the cluster, although they could still confirm weekly reports.

# Without relays, the delays of one metric's reports added up

**Found by** an independent, model-run test of the clients.

**Symptom.** With a `max_send_delay` of 2 s, the last of 30 reports of one metric left after 25 to 31 s.

**Cause.** A metric's reports leave in order, but their random times were not in order. So most were overdue when their predecessor left, and drew a new delay.

**Fix.** The client sorts the times of a metric's unsent reports. They are still independent draws, like those of different metrics. A report whose time passes during its predecessor's request or backoff draws again.

**Tests.** `delays_of_one_metric_do_not_add_up`, and its counterpart in `delivery.test.ts`.

**Cost.** The reports of one metric arrive within one window, as documented, and so are closer together than before.

# A takeover or a restart beside a broken link

Two bugs with one cause, found by an independent, model-run test.

- The link between relays 2 and 3 was broken, and relay 1 died. Relay 2 had the copy, and delivered it after 16 minutes, in one burst.
- Relay 1 restarted while it could not reach the other holder. It sent nothing until the window had ended, and then all 200 reports of an upload within 0.5 s.

**Cause.** A relay yields a file to any unreachable peer that may hold it. Only the file's writer ended that wait, and only when the file was overdue, so nothing was left to spread it over.

| Option | Result |
|---|---|
| Claim at once | It mixes best, but each short partition after a restart delivers the file twice, and duplicates link a client's reports |
| The first running relay in the header claims | That relay may not hold the file |
| Claim when overdue, and extend the window | No burst, but a minute of the promised ten is gone |
| **Claim for the last eighth of the window** | Chosen. No deadline moves. |

Any holder now claims, unless the unreachable peer is the writer, had claimed the file, or is known to hold it and comes first in the header.

On real processes, the value appeared 49 s after its receipt with a `max_delay` of 48 s. After the restart, at most 119 of 200 reports arrived within 2 s, with a `max_delay` of 40 s.

**Tests.** `broken_link_between_two_other_relays_delays_no_takeover` and `restart_beside_a_broken_link_spreads_a_file_within_its_window`.

**Cost.** Such a file is spread over one minute instead of seven. If the unreachable peer does own it, the duplicates now follow a partition of 7 minutes instead of 16.

# One departure schedule per segment

## Problem

Each owner drew the departures of a file again, from a binomial distribution and a position `drawn_ms` that it had to estimate after every takeover. Six functions rewrote the window, and four known issues
came from them: a restart with a clock behind added the downtime to the delay, one with a clock ahead sent a file at once, a takeover at the end of a window repeated the delivered part at once, and a relay in a restart loop kept its files.

## The times

The `i`-th envelope of a segment leaves at the `i`-th smallest of `n` uniform fractions of its window. They are generated in order, as exponential gaps, so a cursor needs one random number per envelope and no table.

| Source of the seed | Result |
|---|---|
| A new field in the header | A new format, and no schedule for the segments of 0.3.1 |
| The file's name | Names appear in logs and stay in directory blocks after the erasure |
| **HMAC of the file's key** | No byte changes, and the seed is erased with the key |

Random access by a tree of beta samples would need no cursor, but an estimated 1.5 µs per segment and step, where a step takes about 20 envelopes from each of 2,300 segments. The cursor's price is a seek over the released envelopes at a takeover.

A window now changes in one way: `move_rest` maps the fractions from some point on to a new period. A close and a takeover call it, and the end of a wait for sources takes a fresh window.

**The plan was to store each move on both holders. That proved unnecessary.** Each holder derives a close from the epoch's schedule. And the released count, which is durable and replicated already, gives the exact fraction at which the owner was.

**The plan also said that a holder delivers what is overdue at once.** For a file of one upload that is a burst of one client's reports, so a file below 4 MiB is still spread over the rest of its window. Giving only the
possibly delivered prefix the 17 hours of a repeat would need a split of the segment, and would make reports late whenever the owner had not delivered them.

## The clock

A downtime and a clock that has moved look the same to one relay. So it reads and writes a header's times by the median of its own clock, each neighbor's, and the collectors', which have one vote together. After a start it converts the windows of files that it does not own yet again,
until a collector and each neighbor have been asked. That replaces the extension by a file's measured age. With an even number of votes the relay's own clock breaks the tie, so a lying collector alone moves nothing.

Keeping the windows in a slewed common time was rejected on paper: a step of all clocks would stretch every delay by a tenth.

A neighbor of 0.3.1 has no vote. With two relays of which one is down, the relay's own clock counts, as before.

## A takeover at the end of the window

If the last owner may have delivered a part unseen, the window now ends no earlier than an eighth of `max_delay` after the takeover, once per file and process. [An earlier attempt](takeover-within-the-window.md) at this failed
`relay_that_reports_without_delivering_is_taken_over`. Here the extension happens when the holder becomes the owner, not when it claims the file, and that test passes.

## A restart loop

A relay needs about three polls to own its files. The state file now counts the starts since a process last ran for ten poll intervals, and from the third the relay says that it cannot deliver.

That alone failed the test. The peer got one or two answers per uptime, claimed the file, and dropped the claim in the next gap, before an answer could confirm it. A claim now outlasts a gap of a relay that cannot deliver.
`peers_deliver_for_a_relay_that_dies_right_after_each_start` covers uptimes of 0.6 to 1.5 s.

## Cost

The linking model is unchanged, because the departures are still independent and uniform; `each_tenth_of_the_window_has_a_tenth_of_the_envelopes_at_any_segment_size` checks the generator against that.
The crate did not shrink as hoped: the clock's votes and the cursor are longer than the estimates that they replace.

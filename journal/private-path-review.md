# Review of the private path

A language model that wrote none of this code reviewed it, mostly by reading, in less than half an hour. That does not replace an audit by a cryptographer.

It read `lanes`, `hpke`, the OPRF's server and proof, `envelope`, `spool`, the mixing code of the relay, the collector and the Rust client, the read routes of `query`, the
sampling of both clients, and their documents. It checked the formulas against its knowledge of RFCs 7748, 9180, 9496 and 9497, without the texts.

## Not fixed

| Finding | Why it stays |
|---|---|
| Collectors that report a time after the delivery deadline make a relay end its round and send everything. They can alternate that with the true time, which undoes the mixing. | The relay would have to trust its own clock, and a wrong one would then lose reports at the close. Instead, a relay that has acted on the deadline refuses the epoch's uploads for six rounds, which bounds the rate of the attack. |
| A report's slot is the hour of its upload. Mixing relays therefore need 248,000 guesses per link at 40 million clients: more than the 93,000 of release 0.1, but fewer than the 278,000 of a perfect 10-minute spread. A collector that signs a new slot per round gets 93,000. | Delivery in 6 rounds gives 297,000, but needs larger spools. A relay that checks the slot against the time would stop the second case. |
| Junk lowers the chance that an X25519 failure is rechecked. With a defect in the lanes, it can also use up a batch's immediate rechecks, so that valid envelopes are dropped. | It needs a defect first, and the bounded rate is deliberate. |
| A weight of RFC 9497's batched proof depends only on its own element. A randomness service could make wrong elements cancel, with Wagner's algorithm: about 2^33 steps for 1,024 elements and 2^47 for 32, during the request. | It is the RFC's construction. The client gets outputs that nobody can predict, so its reports stay sealed. |

## Fixed

| Finding | Fix |
|---|---|
| One document with another schedule, even a refused one, replaced the spool's schedule. With shorter epochs, the relay and then its peers would delete confirmed envelopes as closed. | The relay pins the schedule, and takes neither it nor the time from a conflicting document. |
| Anyone could upload for the next epoch, up to a week early. The collectors refused that batch until then, so the relay reported a backlog and lost its priority over its peers. | An epoch is admitted one round before its start. |
| By announcing another epoch in between, a collector could change the slot every second. With 1,024 later epochs it could evict the pinned keys. | The relay keeps each served epoch's document until that epoch must have ended by its own monotonic clock. |
| By the same algorithm as above, any client could compute a batch whose composite is the identity. The check rejects that, which turned the lanes off and raised the alert. | A failed check is a disagreement only if the library's result differs. No such batch was computed, so the test starts after the check. |
| The linking experiment omitted the slot, and its collector guessed in proportion to the probabilities instead of taking the highest. It gave 549,000 for mixing relays. | It has both now, and the threat model has the new figures. |

## Checked without a finding

- The interval analysis runs the production formulas, and its wrapping intervals are sound. Low-order and non-canonical inputs, the scalar recodings and the uses of `unsafe` are right.
- A separate calculation gave the same δ, 6.5 × 10^-15 at threshold 20 and 2.6 × 10^-33 at 50. The lowest threshold with δ below 10^-8 is 11, not 20 as a comment said.
  Of Nebula only the abstract was available, which confirms ε and δ. Bharadwaj and Cormode's paper was not, so the review could not check the attribution. p = 0.105, α = 1/6 and the threshold of 20 come from the constants and comments of Brave's implementation.
- Every read of a private metric's rows passes through the sum of its full-depth rows. A client's secret fixes its draw, and a stored mark prevents a second report.

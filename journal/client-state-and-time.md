# The client's state and its clock

## Problem

A client that creates two secrets in one epoch counts twice toward the threshold. Crashes, damaged files and wrong clocks can each cause that, and
clients with wrong clocks must still report.

## Decisions

**The servers select the epoch.** Erasing the secret when the local clock passes the close looks natural. But a jump forward and back then leads either to a
second secret or to a silent week. Estimating an offset was considered too: the services publish only an epoch number, which bounds the error to a week. So
the client takes the epoch on which both services agree, never returns to an earlier one, and uses its clock for timers and slots.

**Offline, the local clock erases.** At first an offline client kept an old secret until it was online again. That broke the protocol's rule: the secret and the cached randomness
identify and open the client's past reports, long after the key is destroyed. Now a client erases them when a request for the epoch fails and its clock has passed the close. If
the clock showed another epoch at the last contact, the deadline is one epoch and grace period after that contact. The epoch stays pinned without a secret, so a wrong clock
during an outage delays measurements by an epoch and never yields a second share.

**A new schedule takes effect when a collector confirms it.** Clearing the state on opening gave a second secret after a release with a wrong schedule was reverted.

**Every change is saved before it takes effect.** The client copies its state, changes the copy, saves it and only then adopts it. A report costs three
writes of the whole state. With 25 metrics, a repeated report takes 60 µs of CPU at three layers and 170 µs at eight (shared machine, in-memory store), so an
incremental format was not worth its code.

**Damage is not a first start.** A state that fails its checksum may have held this epoch's secret. Returning an error would stop an unattended application forever,
and starting afresh could give a second share. The client starts afresh and waits for the next epoch.

**Delays are not persisted.** Stored deadlines would all be overdue after a night's sleep, and the reports would arrive together. They are drawn again after a
restart, a suspension or a backward jump. One overdue report keeps its turn, so an application that polls rarely still makes progress.

**Holding reports is off by default.** `hold_until_key_destroyed` prevents guessing while the key is live, but gives up live results and misses clients that are offline
for the grace period. A held measurement ignores the local clock's idea of the close: with a clock three days ahead it would otherwise move to the next epoch every week and never be sent.

**The bulk submitter persists its state.** The first interface kept its clients in memory. Submitting the same 25 IDs twice would then have revealed a value. It now stores a root
secret, the sent shares and its outbox, and seals with the same code as the single client.

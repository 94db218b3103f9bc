# A wrong clock moved a single value to the next epoch

**Found by** a review of the journal, the tests and the documents' limits, and an independent, model-run test of the clients.

**Symptom.** With a clock that was 2 minutes behind, 3 hours ahead or reset at each boot, a client published the previous epoch's single value in the
new epoch, and dropped the new value as `AlreadyRecorded`.

**Cause.** The client compared a value's age with the *latest* possible time of the services, and with the whole epoch if its clock was before the
epoch's start. It also trusted an age that spanned a restart, although a clock that is reset at boot makes every age look small.

**Fix.** A value needs evidence that it is of the current epoch.

- Its age must fit in the time that has certainly elapsed. A signed slot bounds that time only to about two hours, so for a value within that range of the
  start, the client asks a randomness replica for `unix_time_s`. If none answers, the start of the slot applies.
- A value of an earlier process must also have a recording time in the epoch, and the clock must not be over 300 s ahead.
- The TypeScript client bounds the age of a page's own values from below with `performance.now()`.
- The end of a virtual machine's pause looks like a forward step of the clock. So for a single value, such a step counts as elapsed time unless the recording time was implausible.

Using only the slot's start was rejected: it drops most values that are recorded in an epoch's first hour.

**Tests.** `single_values.rs` and `single-values.test.ts`. `signed_slot_decides_the_epoch_of_a_single_value` expected that a restored value counts with a clock
that is days off. That input equals the input from a reset clock, so the test now expects the later value there.

**Cost.** One request to a replica for a value from near the rollover. A client whose clock is over 300 s ahead, or was before the epoch's start, drops as `Expired` a single value
that an earlier process recorded before the epoch's first session.

**Limit.** A clock that was ahead at the recording and is right after the restart can still move a value that it dated in the new epoch, if no session ran in between.
A recording 1 hour before the rollover with a clock that is 3 hours ahead, and one 2 hours after it with a correct clock, give the next process the same store, clock and responses. Only the second value may count.
Dropping both would lose the value of every client that records, exits and delivers in its next run. A stored boot ID and uptime could tell them apart within one boot, but not across a reboot or in a browser; that was not attempted.
It was [built later](single-values-at-the-end-of-an-epoch.md), and that entry names the tests of both cases.

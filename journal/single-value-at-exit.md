# A single value after an epoch's last session is dropped

**Found by** a review of the journal, the tests and the documents' limits.

**Symptom.** A metric with one value per epoch loses a value that is recorded after the epoch's last session, such as at the exit of a weekly run. `flush` delivers it, and the application gets the drop `Expired` otherwise.

**Cause.** The value needs its epoch's randomness key, which is destroyed before the next run, and it must not count in a later epoch.

**Not fixed.** A library gets no time to run after a recording at exit, so no schedule of sessions can deliver that value. For values in the middle of a run, [several schedules](session-budget.md) within the limit of 8 sessions were modelled,
and none reached release 0.2, which had up to 167. Evaluating at each recording would tell the randomness service when the client measures, and would not cover the exit either.

**No fix is possible.** Take an application that records a new value, exits at once, and next runs after the epoch has closed. Each way to count that value breaks another promise:

| When the report leaves | Broken promise |
|---|---|
| Before `record` returns | `record` never waits for the network. With nine such runs in an epoch, also the limit of 8 sessions. |
| In the next run, for its own epoch | A closed epoch refuses reports, and its randomness key is destroyed |
| In the next run, for the new epoch | A single value never counts in a later epoch |

`flush` is the first option, at the application's request.

**Test.** `single_value_after_the_last_session_is_reported_as_expired_unless_it_is_flushed`. It is a [stated limit](client-limits.md).

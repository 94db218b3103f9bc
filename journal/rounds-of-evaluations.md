# A round of evaluations lost its progress and its backoff

**Found by** an independent, model-run test of the threshold's promises. A *round* is one evaluation for each schedule.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| While one schedule's key was destroyed, a Rust client sent 565 requests in 60 s | The padded evaluation of another schedule succeeded, and cleared the replica's backoff | Only a complete round clears it | `padded_evaluations_do_not_end_the_backoff_of_a_schedule_without_a_key` |
| With a grace period of 0 s and a round trip of 300 ms, a Rust client never uploaded | Each announcement restarted the round, and lasted for only one evaluation | A round without a failure outlasts an announcement of the same keys | `round_of_evaluations_outlasts_an_announcement` |
| An application that always exited within a round never got the last schedule's randomness | Each round started with the default schedule | The first schedule depends on the signed epoch and slot | `application_that_exits_after_two_requests_delivers_each_schedule_in_turn`, "the first evaluation of a session is not always of one schedule" |
| If only the default schedule's evaluation failed, TypeScript sent no other schedule | The first error ended the round | The round continues after a refusal without `Retry-After` | "a schedule whose evaluation fails does not hold up the others" |
| After an unanswered upload, a Rust client kept choosing that relay, if the upload's epoch had stopped being a carrier | Only a later upload under that epoch erased the record | The delivery of the last sealed report erases it | `unanswered_upload_of_a_former_carrier_selects_no_relay_after_its_delivery` |

On a real cluster, the first case now takes 59 requests in 60 s, and the second delivers in 6 requests.

Storing the round was rejected, because a resumed round would link two sessions. The signed slot is the same for all clients of a relay.

**Cost.** While one schedule's evaluation fails, its backoff also delays the new values of the others, unless the relay forwards them.

# Which of the clients' known issues are limits

Five known issues of the clients came with an argument that no fix exists. A second, model-run review of each argument found two that were wrong or too wide.

| Known issue | Does the argument hold? | Result |
|---|---|---|
| [A `fork` during a call blocks the child](fork-during-a-call.md) | No. The child cannot use the client, but it can detect that without a lock. | Fixed |
| [A short flush in a disputed epoch](time-request-to-hanging-replicas.md) | Only if the relay reaches no replica either | Fixed by the epoch probe; the rest is a limit |
| [A single value after the last session](single-value-at-exit.md) | For an exit at once. A process that keeps running could start a session, which would show when it measures. At an exit, it gets no time before the key is destroyed. Fetching randomness in advance needs the value, and the epoch may have closed before the next run. | Limit |
| [A clock that is corrected between two runs](single-value-and-wrong-clocks.md) | In part. A boot ID with the uptime would cover two runs within one boot, but a reboot or a browser leaves the two histories equal. | Limit |
| [A forward correction before the first session](typescript-forward-clock-step.md) | Yes. No server has seen the client, and a page has no clock that runs during sleep. Node and Rust have one, but it stops in a paused virtual machine, so a single value cannot rely on it. | Limit |

## The epoch probe

If the local clock is in the epoch after the relay's, one of the two is wrong. The client asked a replica for its epoch, on a connection of its own, and waited up to 5 s.
A client that reached the replicas only through a relay thus lost every shorter flush.

A replica refuses to evaluate in an epoch that has ended, even while it still has the key. So a verified evaluation proves that the epoch is current, and a relay can neither forge nor replay it.
The client now has the relay forward an evaluation of one constant, blinded input. Success confirms the relay's epoch, and 410 sends the client to the next relay. After any other failure, or after 1 s, it asks the replicas as before.

The probe costs two elements, and saves a TLS handshake that showed the client's address to a replica. If nothing answers, the wait is 6 s instead of 5 s.

That remainder is a limit. Until a replica answers, a client whose clock is ahead and one whose relay is behind have seen the same responses, and only the first may upload.

**Tests.** `unreachable_replicas_do_not_outlast_a_flush_of_two_seconds`, `epoch_probe_does_not_confirm_a_relay_with_a_slow_clock`, `disputed_epoch_delays_a_flush_by_six_seconds_if_no_replica_answers`, and "a forwarded evaluation decides a disputed epoch without a request to a replica".

## Two faults of the browser client

- **The back/forward cache.** A cached page kept its `BroadcastChannel` open, and Chromium evicted it at another page's first message. The client now closes the channel at `pagehide`. At `pageshow` it opens it again and reads the store, because it has missed messages.
- **An exhausted quota** gave an error without a cause: the exception's message is empty, and the request that opens a database only says that its transaction was aborted. Errors now have the exception's name and `cause`, and the open reports the transaction's error.

## A flush after a replaced key

`randomness_key_is_replaceable_until_an_evaluation_has_passed` failed in 6 of 900 runs. After a failed verification, the Rust client fetched the configuration at once, and then waited for the replicas' backoff.
A key that was replaced during that wait went unnoticed, and the backoff could outlast the next flush. A flush now fetches the configuration again, once per failed verification.

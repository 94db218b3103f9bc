# Recording a single value that the epoch already has

## Problem

An application records its single values at each start, because it cannot know whether a new epoch has begun. Each `record` rewrote the whole state, and the next session then dropped the value.

## Options

| Option | Result |
|---|---|
| Drop the value at once if the local clock is in the pinned epoch, and that epoch has its value | Rejected. A device whose clock resumes from its last shutdown would lose the first value of each new epoch. |
| Keep such a value in memory, but do not store it | Chosen. This process's next session still decides by the time of the services. |
| An append-only store | Not built. It changes the contract of every application's store. |

The chosen rule loses no report. A later process counts a stored single value only in the epoch of its recording time, and that epoch has its value. Only the notice of the drop is lost at an exit.
A value is stored after all once a session keeps it, or its recording time is corrected. It does not extend the visit that the session budget tracks, which would be a write too.

The first start of an epoch has no redundant values, so `record_batch` stores them all with one write.

## Measurements

Ten starts, 12 hours apart, each record 194 single values as one batch and have their session, against the mock servers.

| Client | Written | Before the last change |
|---|---|---|
| Rust | 0.38 MB | 0.61 MB, when each start rewrote the state because its encoding was not sorted |
| TypeScript | 1.46 MB | 2.01 MB, when the drops of redundant values were stored until `onDrop` had them |

The TypeScript store is JSON with hexadecimal bytes, and its first start accounts for 0.9 MB.

**Tests.** `clients/scenarios/recording.json`, `recording.rs` and `recording.test.ts`.

**Open.** A redundant value still starts a session if one is due.

# A kill made the TypeScript client lose `state_lost`

**Found by** a review of the code.

**Symptom.** A client that started from the state of a crash just before `onError` reported no loss.

**Cause.** Between the write that replaces a damaged state and the callback, the loss was only in memory, [like the drops](typescript-kill-loses-drop-notifications.md).

**Fix.** The write stores a flag, and a second write removes it after the callback. `Client.open` reports a flag that remains. Earlier releases ignore it.

**Test.** "a lost state is reported at the next start after a crash in its write" in `persistence.test.ts`.

**Cost.** One more write per lost state. A crash or another tab's start between the two writes repeats the notification.

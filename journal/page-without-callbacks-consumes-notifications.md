# A page without callbacks consumed another page's notifications

**Found by** a review of the code.

**Symptom.** Two TypeScript clients shared a store, and only one had `onDrop` and `onError`. It was told neither of an expired measurement nor of a lost state if the other one ran first.

**Cause.** The default callbacks do nothing, and calling them counted as a notification.

**Fix.** A client without the callback leaves the notification in the store for the next `Client.open` that has it. It stores only the drops of measurements whose client had `onDrop`,
so the state of an application without that callback does not grow. The Rust and C clients do not share a store.

**Tests.** "a page without callbacks leaves stored notifications to one that has them" and "a page without onDrop stores only the drops of pages that have it" in `persistence.test.ts`.

**Cost.** One more field per pending measurement, which earlier releases ignore.

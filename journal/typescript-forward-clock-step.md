# A forward clock step expires a new TypeScript measurement

**Found by** an independent, model-run test of the clients.

**Symptom.** A client with a new store recorded while its clock was 8 days behind. The clock was corrected before the first session, and the measurement was dropped as `expired`. The Rust client delivered it.

**Cause.** The client takes the age from the wall clock. Without a pinned epoch, nothing shows that the recording time was implausible.

**Fixed in Node.** `os.uptime()` runs during sleep, so the client corrects the recording times of its own measurements with it, like the Rust client.
Single values are excluded, because the pause of a virtual machine stops that clock too, and they must not count in a later epoch.

**No fix is possible in browsers.** A page has only `Date.now()` and `performance.now()`, which may stop during sleep. Take two clients that record at the same reading of the wall clock. One is 8 days behind and is corrected,
and the other is right and sleeps for 8 days. Both then have the same stored state, read the same clocks and get the same responses, because the services have never heard of either. Any rule treats them alike,
but the first must deliver its measurement and the second must drop it. The client drops it, and tells the application. The same holds for a custom `readUnixMs`.

**Tests.** "in Node, sleep expires a measurement, but a forward correction does not" and "without an uptime, a forward correction before the first session counts as sleep" in `measurement-loss.test.ts`.

**Cost.** One more field per pending measurement in Node. The pause of a virtual machine does not count toward such a measurement's age.

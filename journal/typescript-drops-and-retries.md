# Three faults of the TypeScript client's shared store

## A total expired without a notice

**Found by** an independent, model-run test of the clients. A process without `onDrop` expired the total of an application that had one, and stored no notice.
A total now stores `hasOnDrop`, as a measurement does. The test is "a page without onDrop leaves the drop of a total in the store".

A page also expired the totals of other pages by its own clock, which may have jumped. It now uses the pinned epoch: "a page whose clock has jumped ahead does not expire the total of another page".

## A rollback under an open page

**Found by** a model-run reading of the history. If the marker in the Cache API was [missing or unreadable](indexed-db-rollback.md), a rollback gave the profile a second secret.
The page could not rely on the generation that it remembered, because cleared site data also lowers it.

The database now has a random ID, so a lower generation with the same ID is a rollback. Sending nothing without the marker was rejected, because cleared site data makes Chromium's Cache API hang until a reload.
The test is "a rollback under an open page shows without the marker". A rollback between two visits that also loses the marker leaves no evidence, and looks like an earlier visit.

## The retry of a rejected record

**Found by** a model-run reading of the history. If a `record` and its [retraction](typescript-record-rejects-after-its-write.md) both failed, another process could send the measurement, and the retry counted again.

The client now notes that another process has sealed or delivered the entry. That entry stands in for the next equal call within an hour. A retraction stores its IDs, so that one that fails after taking effect does not look like a delivery.
The test is "a rejected record that another process has sent stands in for its retry".

This covers neither a retry by a new process, which would need a key from the application, nor an `add` whose total another process has changed since.

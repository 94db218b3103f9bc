/** Crashes, rollbacks, damage and concurrent use of the client's state. */

import assert from "node:assert/strict";
import { mkdir, readdir, rmdir, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { hash } from "node:crypto";
import { FileStore } from "../src/stores/file.js";
import { DAY_MS, generateMutations, METRICS, Mock } from "./harness/mock.js";
import { createTemporaryDirectory, PACKAGE_DIRECTORY, runCommand } from "./harness/processes.js";

test("a crash at any write neither loses nor repeats a report", async () => {
  for (let writeCount = 0; writeCount <= 7; writeCount++) {
    const mock = new Mock();
    const client = await mock.openClient();
    await client.record("m0", ["es"]);
    await client.record("m0", ["es"]);
    mock.remainingWriteCount = writeCount;
    assert.equal(
      (await client.processPending()).lastError?.code,
      writeCount < 7 ? "store" : undefined,
    );
    mock.remainingWriteCount = Infinity;
    await mock.drainClient(await mock.openClient());
    assert.deepEqual(mock.listShareFlags(), [true, false]);
  }
});

test("the retry of a record that fails after its write counts once", async () => {
  const [mock, directory] = [new Mock(), createTemporaryDirectory()];
  const client = await mock.openClient({ store: new FileStore(directory) });
  // The removal of obsolete files fails for a directory.
  const obstaclePath = join(directory, "state.temporary-directory");
  await mkdir(obstaclePath);
  await assert.rejects(client.record("m0", ["es"]), { code: "store" });
  await rmdir(obstaclePath);
  const restarted = await mock.openClient({ store: new FileStore(directory) });
  await restarted.record("m0", ["es"]);
  await mock.drainClient(restarted);
  assert.deepEqual(mock.listEpochs(), [100]);
});

test("a rejected record is not sent if its retraction fails too", async () => {
  const mock = new Mock();
  const client = await mock.openClient();
  const updateState = mock.updateState.bind(mock);
  mock.remainingWriteCount = 1;
  mock.updateState = (transform) =>
    updateState(transform).then(() => Promise.reject(new Error("fsync failed")));
  await assert.rejects(client.record("m0", ["es"]), { code: "store", message: /fsync/ });
  Object.assign(mock, { updateState, remainingWriteCount: Infinity });
  await client.record("m0", ["es"]);
  await mock.drainClient(client);
  assert.deepEqual(mock.listEpochs(), [100]);
});

test("a rejected record that another process has sent stands in for its retry", async () => {
  // With a second write, the retraction takes effect although it fails.
  for (const [writeCount, reportStatuses] of [
    [1, []],
    [1, [0]],
    [2, []],
  ] as [number, number[]][]) {
    const mock = Object.assign(new Mock(), { reportStatuses });
    const [client, other] = [await mock.openClient(), await mock.openClient()];
    const updateState = mock.updateState.bind(mock);
    mock.remainingWriteCount = writeCount;
    mock.updateState = (transform) =>
      updateState(transform).then(() => Promise.reject(new Error("fsync failed")));
    await assert.rejects(client.record("m0", ["es"]), { code: "store" });
    Object.assign(mock, { updateState, remainingWriteCount: Infinity });
    await other.processPending();
    for (const [value, expectedCount] of [
      ["es", 1],
      ["es", 2],
    ] as const) {
      await mock.deliverValue(value, client);
      assert.equal(mock.reports.length, expectedCount, `writeCount=${writeCount}`);
    }
  }
});

test("known issue: a new process repeats a rejected record that was not retracted", async () => {
  const mock = new Mock();
  const [client, updateState] = [await mock.openClient(), mock.updateState.bind(mock)];
  mock.remainingWriteCount = 1;
  mock.updateState = (transform) =>
    updateState(transform).then(() => Promise.reject(new Error("fsync failed")));
  await assert.rejects(client.record("m0", ["es"]), { code: "store" });
  Object.assign(mock, { updateState, remainingWriteCount: Infinity });
  await mock.deliverValue("es");
  // The inner assertion is expected to fail.
  assert.throws(() => assert.equal(mock.reports.length, 1), assert.AssertionError);
});

test("a store's exception without a message is named", async () => {
  const [mock, cause] = [new Mock(), new DOMException("", "QuotaExceededError")];
  mock.updateState = () => Promise.reject(cause);
  await assert.rejects(mock.openClient(), { code: "store", message: /QuotaExceededError$/, cause });
});

test("a drop is reported at the next start after a crash in its write", async () => {
  const mock = new Mock();
  await (await mock.openClient()).record("m0", ["es"]);
  mock.trueMs += 30 * DAY_MS;
  let stateAtCrash: string | undefined;
  await mock.drainClient(await mock.openClient({ onDrop: () => (stateAtCrash = mock.state) }));
  await mock.openClient();
  assert.deepEqual(mock.drops, []);
  mock.state = stateAtCrash;
  for (let index = 0; index < 2; index++) await mock.openClient();
  assert.deepEqual(mock.drops, [{ metricName: "m0", reason: "expired" }]);
});

test("a lost state is reported at the next start after a crash in its write", async () => {
  const mock = Object.assign(new Mock(), { state: "" });
  let stateAtCrash = "";
  await mock.openClient({ onError: () => (stateAtCrash = mock.state) });
  const codes: string[] = [];
  await mock.openClient({ onError: ({ code }) => codes.push(code) });
  assert.equal(codes.length, 0);
  mock.state = stateAtCrash;
  for (let index = 0; index < 2; index++)
    await mock.openClient({ onError: ({ code }) => codes.push(code) });
  assert.deepEqual(codes, ["state_lost"]);
});

test("a page without callbacks leaves stored notifications to one that has them", async () => {
  const mock = Object.assign(new Mock(), { state: "" });
  const openWithoutCallbacks = () => mock.openClient({ onDrop: undefined });
  await (await openWithoutCallbacks()).record("m0", ["es"]);
  const codes: string[] = [];
  await mock.openClient({ onError: ({ code }) => codes.push(code) });
  mock.trueMs += 30 * DAY_MS;
  let stateAtCrash = "";
  await mock.drainClient(await mock.openClient({ onDrop: () => (stateAtCrash = mock.state) }));
  mock.state = stateAtCrash;
  await openWithoutCallbacks();
  await mock.openClient();
  assert.deepEqual(
    [codes, mock.drops],
    [["state_lost"], [{ metricName: "m0", reason: "expired" }]],
  );
});

test("a page without onDrop stores only the drops of pages that have it", async () => {
  const mock = new Mock();
  const client = await mock.openClient({ metrics: [METRICS[1]], onDrop: undefined });
  await client.record("m1", ["es"]);
  await (await mock.openClient()).record("m0", ["es"]);
  mock.trueMs += 30 * DAY_MS;
  await mock.drainClient(client);
  for (let index = 0; index < 2; index++) await mock.openClient();
  assert.deepEqual(mock.drops, [{ metricName: "m0", reason: "expired" }]);
});

test("a restored backup repeats the same share", async () => {
  const mock = new Mock();
  await mock.deliverValue("de");
  for (const state of [mock.state, mock.state, undefined]) {
    mock.state = state;
    await mock.deliverValue("es");
  }
  const [, original, restored, unrelated] = mock.listShares();
  assert.deepEqual(restored, original);
  assert.notDeepEqual(unrelated, original);
});

test("any damage suspends reporting until the next epoch", async () => {
  const mock = new Mock();
  await mock.deliverValue("es");
  const recoveredStates = new Set();
  for (const mutation of generateMutations(Buffer.from(mock.state ?? ""))) {
    mock.state = mutation.toString();
    await mock.openClient();
    recoveredStates.add(mock.state);
  }
  assert.equal(recoveredStates.size, 1);
  await mock.deliverValue("es");
  assert.deepEqual(mock.listEpochs(), [100, 101]);
});

test("a state of a later version is refused and kept", async () => {
  const state = `3:${hash("sha256", "3:{}")}:{}`;
  const mock = Object.assign(new Mock(), { state });
  await assert.rejects(mock.openClient(), { code: "store", message: /version is 3/ });
  assert.equal(mock.state, state);
});

test("a reverted release keeps the secret and the sealed reports", async () => {
  const mock = Object.assign(new Mock(), { reportStatuses: [0] });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  await client.record("m1", ["es"]);
  await client.processPending();
  const release = await mock.openClient({ metrics: METRICS.slice(1), schedule: { originS: 1 } });
  assert.equal(await client.countPending(), 1);
  await release.record("m1", ["es"]);
  assert.equal((await release.processPending()).lastError?.code, "config");
  await mock.deliverValue("es");
  assert.deepEqual(mock.listShareFlags(), [true, true, false]);
  assert.equal(await release.countPending(), 1);
});

test("a page keeps the measurements of another page's metrics until they expire", async () => {
  for (const [elapsedMs, expectedCount] of [
    [7 * DAY_MS, 1],
    [7 * DAY_MS + 1, 0],
  ]) {
    const mock = new Mock();
    const client = await mock.openClient();
    await client.record("m0", ["es"]);
    await mock.openClient({ metrics: METRICS.slice(1) });
    mock.trueMs += elapsedMs;
    await (await mock.openClient({ metrics: METRICS.slice(1) })).processPending();
    assert.equal(await client.countPending(), expectedCount);
    await mock.drainClient(client);
    assert.equal(mock.reports.length, expectedCount);
  }
});

test("concurrent clients of one store produce one report per measurement and one share", async () => {
  const mock = new Mock();
  const directory = createTemporaryDirectory();
  const deliverValues = async () => {
    const client = await mock.openClient({ store: new FileStore(directory) });
    for (let index = 0; index < 3; index++) await client.record("m0", ["es"]);
    await client.processPending();
  };
  await Promise.all([0, 1, 2, 3].map(deliverValues));
  assert.equal(mock.reports.length, 12);
  assert.equal(mock.listShareFlags().lastIndexOf(true), 0);
});

test("FileStore loses no update among processes, and keeps one private state file", async () => {
  const directory = join(createTemporaryDirectory(), "nested/profile");
  const script = `
    import { FileStore } from "./src/stores/file.ts";
    const store = new FileStore(process.argv[1]);
    for (let index = 0; index < 100; index++) {
      await store.updateState((state) => String(Number(state ?? 0) + 1));
    }`;
  const args = ["--import=tsx", "--input-type=module", "--eval", script, directory];
  await Promise.all(
    [0, 1, 2, 3].map(() => runCommand(PACKAGE_DIRECTORY, process.execPath, ...args)),
  );
  assert.equal(await new FileStore(directory).readState(), "400");
  assert.deepEqual(await readdir(directory), ["initialized", "state.400"]);
  assert.equal((await stat(join(directory, "state.400"))).mode & 0o777, 0o600);
});

test("a frequent writer does not starve a slow update of a FileStore", async () => {
  const directory = createTemporaryDirectory();
  const script = `
    import { FileStore } from "./src/stores/file.ts";
    const store = new FileStore(process.argv[1]);
    while ((await store.readState()) !== "stop")
      await store.updateState((state) => (state === "stop" ? state : String(Number(state ?? 0) + 1)));`;
  const args = ["--import=tsx", "--input-type=module", "--eval", script, directory];
  const writer = runCommand(PACKAGE_DIRECTORY, process.execPath, ...args);
  const store = new FileStore(directory);
  while ((await store.readState()) === undefined) await setTimeout(10);
  let attemptCount = 0;
  await store.updateState(() => {
    // Blocks this thread, as the sealing of an upload does.
    if (++attemptCount <= 20) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
    return "stop";
  });
  await writer;
  assert.ok(attemptCount < 20, `attemptCount=${attemptCount}`);
});

test("the priority of a killed writer delays a FileStore only once", async () => {
  const directory = createTemporaryDirectory();
  await writeFile(join(directory, "priority"), "");
  await new FileStore(directory).updateState(() => "state");
  assert.deepEqual(await readdir(directory), ["initialized", "state.1"]);
});

test("a directory of the Rust client is a lost state, and is taken over", async () => {
  const [mock, directory] = [new Mock(), createTemporaryDirectory()];
  for (const name of ["lock", "state"]) await writeFile(join(directory, name), "");
  const client = await mock.openClient({ store: new FileStore(directory) });
  await client.record("m0", ["es"]);
  await client.processPending();
  assert.deepEqual(mock.listEpochs(), []);
  const names = await readdir(directory);
  assert.ok(names.includes("taken-over-by-typescript") && !names.includes("state"));
  mock.trueMs += 7 * DAY_MS;
  await mock.drainClient(client);
  assert.deepEqual(mock.listEpochs(), [101]);
});

test("a directory that the Rust client has taken over is refused", async () => {
  const [mock, directory] = [new Mock(), createTemporaryDirectory()];
  const client = await mock.openClient({ store: new FileStore(directory) });
  await client.record("m0", ["es"]);
  await writeFile(join(directory, "taken-over-by-rust"), "");
  await assert.rejects(client.record("m0", ["es"]), { code: "store" });
  await assert.rejects(new FileStore(directory).readState(), /another language has taken over/);
});

test("a directory that the Rust client has only opened is taken over too", async () => {
  const directory = createTemporaryDirectory();
  for (const name of ["lock", "new"]) await writeFile(join(directory, name), "");
  assert.equal(await new FileStore(directory).readState(), "");
  assert.ok((await readdir(directory)).includes("taken-over-by-typescript"));
});

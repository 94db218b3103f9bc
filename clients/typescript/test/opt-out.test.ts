/** An opt-out whose write fails or is interrupted. */

import assert from "node:assert/strict";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { FileStore } from "../src/stores/file.js";
import { MockRelays } from "./harness/mock-relays.js";
import { Mock } from "./harness/mock.js";
import { createTemporaryDirectory } from "./harness/processes.js";

test("after a failed disable, the client collects nothing and retries the write", async () => {
  for (const mock of [new Mock(), new MockRelays()]) {
    const client = await mock.openClient();
    await client.record("m0", ["before"]);
    mock.remainingWriteCount = 0;
    await assert.rejects(client.disable(), { code: "store" });
    assert.deepEqual([await client.isEnabled(), await client.countPending()], [false, 0]);
    await client.processPending();
    mock.remainingWriteCount = Infinity;
    await mock.drainClient(client);
    mock.trueMs += 2000;
    await client.processPending();
    assert.equal(await (await mock.openClient()).isEnabled(), false);
    await client.record("m0", ["after"]);
    await client.flush();
    assert.equal(mock.requestCount, 0);
    assert.doesNotMatch(mock.state ?? "", /before|after/);
  }
});

test("enable after a failed disable resumes without the earlier values", async () => {
  const mock = new Mock();
  const client = await mock.openClient();
  await client.record("m0", ["before"]);
  mock.remainingWriteCount = 0;
  await assert.rejects(client.disable(), { code: "store" });
  mock.remainingWriteCount = Infinity;
  await client.enable();
  await mock.deliverValue("after", client);
  assert.equal(mock.reports.length, 1);
});

test("a failed disable does not undo a later enable of another client", async () => {
  const mock = new Mock();
  const [client, other] = [await mock.openClient(), await mock.openClient()];
  await client.record("m0", ["before"]);
  mock.remainingWriteCount = 0;
  for (let index = 0; index < 2; index++) await assert.rejects(client.disable(), { code: "store" });
  mock.remainingWriteCount = Infinity;
  await other.enable();
  await other.record("m0", ["after"]);
  await client.record("m0", ["after"]);
  assert.deepEqual([await client.isEnabled(), await other.isEnabled()], [true, true]);
  assert.doesNotMatch(mock.state ?? "", /before/);
  await mock.drainClient(client);
  assert.equal(mock.reports.length, 2);
});

test("a failed disable overrides an earlier enable that its client has not read", async (context) => {
  for (const isReadable of [true, false]) {
    const mock = new Mock();
    const [client, other] = [await mock.openClient(), await mock.openClient()];
    await other.enable();
    mock.remainingWriteCount = 0;
    if (!isReadable)
      context.mock.method(mock, "updateState", () => Promise.reject(new Error("EIO")), {
        times: 1,
      });
    await assert.rejects(client.disable(), { code: "store" });
    mock.remainingWriteCount = Infinity;
    await client.processPending();
    assert.equal(await other.isEnabled(), false);
  }
});

test("FileStore removes the generation that an interrupted disable has left", async () => {
  const [mock, directory] = [new Mock(), createTemporaryDirectory()];
  const openClient = () => mock.openClient({ store: new FileStore(directory) });
  const client = await openClient();
  await client.record("m0", ["private"]);
  const previousState = await readFile(join(directory, "state.2"));
  await client.disable();
  for (const name of ["state.2", "state.temporary-1"])
    await writeFile(join(directory, name), previousState);
  await openClient();
  assert.deepEqual(await readdir(directory), ["initialized", "state.3"]);
});

test("a failed disable is retried during the pause after unreachable relays", async () => {
  const mock = new MockRelays();
  const client = await mock.openClient({
    transport: { sendRequest: () => Promise.reject(new Error("connection refused")) },
  });
  await client.record("m0", ["before"]);
  await client.processPending();
  mock.remainingWriteCount = 0;
  await assert.rejects(client.disable(), { code: "store" });
  const { nextDelayMs } = await client.processPending();
  mock.remainingWriteCount = Infinity;
  await client.processPending();
  assert.equal(await (await mock.openClient()).isEnabled(), false);
  assert.ok(nextDelayMs <= 5000, `nextDelayMs=${nextDelayMs}`);
});

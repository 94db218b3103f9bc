/** A flush ends as soon as nothing is pending, whatever other processes do with its store. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { MockRelays } from "./harness/mock-relays.js";

const TIMEOUT_MS = 30_000;

test("a flush uploads what another process records during its upload", async () => {
  const mock = new MockRelays();
  const other = await mock.openClient();
  const sendRequest = async (request: Request) => {
    if (request.url.includes("/v1/uploads") && mock.uploads.length === 0)
      await other.record("m1", ["de"]);
    return mock.sendRequest(request);
  };
  const client = await mock.openClient({ transport: { sendRequest } });
  await client.record("m0", ["es"]);
  await client.flush(AbortSignal.timeout(TIMEOUT_MS));
  assert.equal(mock.reports.length, 2);
});

test("a waiting flush ends when another process empties the queue", async () => {
  const mock = new MockRelays();
  const other = await mock.openClient();
  const client = await mock.openClient({ holdUntilKeyDestroyed: true });
  await client.record("m0", ["es"]);
  await client.processPending();
  setTimeout(() => void other.flush(), 500);
  await client.flush(AbortSignal.timeout(TIMEOUT_MS));
  assert.equal(mock.reports.length, 1);
});

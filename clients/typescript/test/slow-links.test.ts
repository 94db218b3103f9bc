/** A relay that cannot reach the replicas in time, and an uplink that is too slow for a backlog. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { FetchTransport } from "../src/index.js";
import { MockRelays } from "./harness/mock-relays.js";

test("a relay that keeps answering 503 to evaluations is bypassed", async () => {
  const mock = Object.assign(new MockRelays(), { forwardsEvaluations: true });
  const startMs = mock.trueMs;
  const sendRequest = async (request: Request) =>
    /relay.*evaluate/.test(request.url)
      ? new Response(null, { status: 503, headers: { "retry-after": "1" } })
      : mock.sendRequest(request);
  const client = await mock.openClient({ transport: { sendRequest } });
  await client.record("m0", ["es"]);
  for (let passCount = 0; passCount < 2; passCount++) {
    const { acknowledgedCount, nextDelayMs } = await client.processPending();
    if (acknowledgedCount === 0) mock.trueMs += nextDelayMs;
  }
  assert.deepEqual(mock.listEpochs(), [100]);
  assert.ok(mock.trueMs - startMs < 5000);
});

test("an upload that times out is split, also across restarts", async () => {
  for (const isRestarting of [false, true]) {
    const mock = new MockRelays();
    const sendRequest = async (request: Request) => {
      if ((await request.clone().arrayBuffer()).byteLength > 20_000) throw new Error("timeout");
      return mock.sendRequest(request);
    };
    const openClient = () => mock.openClient({ transport: { sendRequest } });
    let client = await openClient();
    for (let index = 0; index < 160; index++) await client.record("m0", ["es"]);
    for (let passCount = 0; passCount < 7 && mock.reports.length < 160; passCount++) {
      if (isRestarting) client = await openClient();
      const { nextDelayMs } = await client.processPending();
      mock.trueMs += nextDelayMs;
    }
    assert.equal(mock.reports.length, 160);
    assert.equal(mock.listShareFlags().lastIndexOf(true), 0);
  }
});

test("refusals and one lost response split no upload", async () => {
  const mock = Object.assign(new MockRelays(), { uploadResults: [503, 503, 503, 0] });
  const client = await mock.openClient();
  for (let index = 0; index < 100; index++) await client.record("m0", ["es"]);
  await mock.drainClient(client);
  assert.equal(new Set(mock.uploads.map(({ envelopes }) => envelopes.length)).size, 1);
});

test("an abort ends a stalled response body after a garbage collection", async (context) => {
  const server = createServer((_, response) => response.write("partial"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const controller = new AbortController();
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const request = new Request(url, { signal: controller.signal });
  const reading = (await new FetchTransport().sendRequest(request)).arrayBuffer();
  setFlagsFromString("--expose-gc");
  await setTimeout(0);
  runInNewContext("gc()");
  controller.abort();
  const outcome = await Promise.race([
    reading.catch(() => "aborted"),
    setTimeout(20_000, "pending", { ref: false }),
  ]);
  assert.equal(outcome, "aborted", request.url);
});

test("a reason phrase may have Latin-1 bytes", async (context) => {
  const server = createServer((_, response) =>
    response.writeHead(200, "Succ\xe8s").end(Buffer.from("{}")),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const response = await new FetchTransport().sendRequest(new Request(url));
  assert.equal(await response.text(), "{}");
});

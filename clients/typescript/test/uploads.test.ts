/** Delivery through mixing relays. */

import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { ConnectError, FetchTransport, type Client } from "../src/index.js";
import { retryAssertion } from "./harness/cluster.js";
import { MockRelays, RELAY_URLS } from "./harness/mock-relays.js";
import {
  buildProblem,
  DAY_MS,
  generateMutations,
  METRICS,
  Mock,
  SCHEDULE,
} from "./harness/mock.js";

const ENVELOPE_BYTES = 258;
const ALL_RELAYS = { relayUrls: RELAY_URLS };

async function recordValues(client: Client, values: string[]): Promise<void> {
  for (const value of values) await client.record("m0", [value]);
}

test("one pass a day delivers a week's 175 reports, with one upload each", async () => {
  const mock = new MockRelays();
  for (let dayIndex = 0; dayIndex < 7; dayIndex++, mock.trueMs += DAY_MS) {
    const client = await mock.openClient({ maxSendDelayMs: undefined });
    for (const { name } of METRICS) await client.record(name, ["es"]);
    assert.equal((await client.processPending()).acknowledgedCount, 25);
  }
  assert.equal(mock.reports.length, 175);
  assert.equal(mock.listShareFlags().filter(Boolean).length, 50);
  assert.deepEqual(mock.evaluationSizes, [25, 25]);
  assert.equal(mock.urls.length, 7 + 2 + 7);
  assert.ok(mock.uploads.every(({ isRepeat }) => !isRepeat));
});

test("a second tab does not hedge an upload that is in flight", async () => {
  const mock = new MockRelays();
  const sendRequest = async (request: Request) => {
    if (request.url.includes("/v1/uploads")) {
      mock.trueMs += 29_000;
      await (await mock.openClient()).processPending();
    }
    return mock.sendRequest(request);
  };
  await mock.deliverValue("es", await mock.openClient({ transport: { sendRequest } }));
  assert.equal(mock.uploads.length, 1);
});

test("an upload has one of a few shapes, and the oldest reports go first", async () => {
  const metrics = [METRICS[0], { name: "large", attributes: [{ name: "text", maxBytes: 4096 }] }];
  for (const [reportCount, expectedSizes] of [
    [8, [8 * 258 + 4354]],
    [9, [16 * 258 + 2 * 4354]],
    [25, [26 * 258 + 3 * 4354]],
    [225, [224 * 258 + 28 * 4354, 8 * 258 + 4354]],
  ] as const) {
    const mock = new MockRelays();
    const client = await mock.openClient({ metrics });
    await recordValues(client, Array<string>(reportCount).fill("es"));
    await client.flush();
    assert.deepEqual(
      mock.uploads.map(({ envelopes }) => envelopes.length),
      expectedSizes,
    );
    assert.deepEqual(
      [mock.reports.length, mock.listShareFlags().lastIndexOf(true)],
      [reportCount, 0],
    );
  }
});

test("a configuration without the cluster's signature is never used", async () => {
  const mock = Object.assign(new MockRelays(), { registeredMetrics: METRICS.slice(0, 1) });
  await (await mock.openClient()).record("m0", ["es"]);
  const originalState = mock.state;
  const document = await mock.signConfiguration();
  const unsigned = Buffer.concat([Uint8Array.of(1, 0), document.subarray(66)]);
  const foreign = await mock.signConfiguration(new Uint8Array(32));
  for (const mutation of [...generateMutations(document), unsigned, foreign]) {
    mock.documents = { relay: mutation };
    const client = await mock.openClient({ metrics: mock.registeredMetrics });
    assert.equal((await client.processPending()).lastError?.code, "signature");
    assert.equal(mock.state, originalState);
  }
});

test("another schedule, an evaluation under another key, and a changed key are refused", async () => {
  for (const [expectedCode, options, keySeeds] of [
    ["config", { schedule: { gracePeriodS: 3600 } }, [0, 0, 0]],
    ["oprf", {}, [1, 0, 0]],
    ["pin_violation", {}, [1, 1, 1]],
  ] as const) {
    const mock = new MockRelays();
    await mock.deliverValue("de");
    mock.keySeeds = [...keySeeds];
    const client = await mock.openClient(options);
    await client.record("m0", ["es"]);
    assert.equal((await client.processPending()).lastError?.code, expectedCode);
    assert.equal(mock.uploads.length, 1);
  }
});

test("relays that replay an earlier epoch are skipped", async () => {
  const mock = new MockRelays();
  const oldDocument = await mock.signConfiguration();
  mock.trueMs += 7 * DAY_MS;
  await mock.deliverValue("es");
  mock.documents = { "relay-1": oldDocument, "relay-2": oldDocument };
  for (let index = 0; index < 5; index++)
    await mock.deliverValue("es", await mock.openClient(ALL_RELAYS));
  assert.deepEqual(mock.listEpochs(), Array(6).fill(101));
  assert.ok(mock.uploads[1].url.includes("relay-3"));
});

test("a metric that is not listed is not sealed, and does not delay the others", async () => {
  const mock = Object.assign(new MockRelays(), { registeredMetrics: METRICS.slice(1) });
  const client = await mock.openClient();
  for (const name of ["m0", "m1"]) await client.record(name, ["es"]);
  const { acknowledgedCount, lastError } = await client.processPending();
  assert.deepEqual([acknowledgedCount, lastError?.code], [1, "unregistered_metric"]);
  mock.registeredMetrics = METRICS;
  await mock.drainClient(client);
  assert.deepEqual(mock.listShareFlags(), [true, true]);
});

test("flush retries a metric that is not listed yet", async () => {
  const mock = Object.assign(new MockRelays(), { registeredMetrics: METRICS.slice(1) });
  const client = await mock.openClient({ onError: () => (mock.registeredMetrics = METRICS) });
  await client.record("m0", ["es"]);
  await client.flush(AbortSignal.timeout(30_000));
  assert.deepEqual(mock.listShareFlags(), [true]);
});

test("only the receipt removes reports, and a session's retries have the same envelopes", async () => {
  const mock = new MockRelays();
  mock.uploadResults = [400, 410, 413, 425, 429, 503, new Response("ok"), 0, 503];
  const client = await mock.openClient(ALL_RELAYS);
  await recordValues(client, ["es", "es"]);
  await client.processPending();
  await mock.deliverValue("de", client);
  const [first, ...others] = mock.uploads;
  assert.deepEqual(
    others.map(({ envelopes }) => envelopes.equals(first.envelopes)),
    [...Array<boolean>(9).fill(true), false],
  );
  const repeatFlags = mock.uploads.map(({ isRepeat }) => Number(isRepeat));
  assert.deepEqual(repeatFlags, [0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 0]);
  assert.deepEqual([mock.listShareFlags(), mock.drops], [[true, false, true], []]);
});

test("a later session sends the same envelopes to the same relay, once per epoch", async () => {
  for (const isRestart of [true, false]) {
    const mock = new MockRelays();
    for (const [dayCount, isResumed] of [
      [0, true],
      [1, false],
      [7, true],
    ] as const) {
      mock.trueMs += dayCount * DAY_MS;
      mock.uploadResults = [0];
      const client = await mock.openClient(ALL_RELAYS);
      await client.record("m0", ["es"]);
      await client.processPending();
      mock.trueMs += isRestart ? 1000 : 60_000;
      await mock.deliverValue("de", isRestart ? await mock.openClient(ALL_RELAYS) : client);
      const [first, second, third] = mock.uploads.splice(0);
      assert.deepEqual([second.url, second.isRepeat, third.isRepeat], [first.url, true, false]);
      const expectedAgeS = isRestart ? "1" : "64";
      assert.deepEqual([first.ageS, second.ageS], [null, isResumed ? expectedAgeS : null]);
      if (isResumed) assert.deepEqual(second.envelopes, first.envelopes);
      else assert.ok(!second.envelopes.includes(first.envelopes.subarray(0, 32)));
    }
    assert.equal(mock.reports.length, 6);
  }
});

test("refusals after an unknown outcome keep the envelopes for the next session", async () => {
  const mock = Object.assign(new MockRelays(), { uploadResults: [0, 503] });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  while (mock.uploads.length < 2) {
    await client.processPending();
    mock.trueMs += 1000;
  }
  mock.trueMs += 600_000;
  await mock.deliverValue("de", await mock.openClient());
  const [first, , third] = mock.uploads;
  assert.deepEqual(third.envelopes, first.envelopes);
  assert.notEqual(third.ageS, null);
});

test("refused envelopes do not link two sessions", async () => {
  const mock = Object.assign(new MockRelays(), { uploadResults: [503] });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  await client.processPending();
  await mock.drainClient(await mock.openClient());
  const [first, second] = mock.uploads;
  assert.ok(!second.envelopes.includes(first.envelopes.subarray(0, 32)));
});

test("a later session sets repeat only after an unknown outcome", async () => {
  for (const firstResult of [503, 0]) {
    const mock = Object.assign(new MockRelays(), { uploadResults: [firstResult, 503] });
    await (await mock.openClient()).record("m0", ["es"]);
    for (let index = 0; index < 3; index++, mock.trueMs += 60_000)
      await (await mock.openClient()).processPending();
    assert.equal(mock.uploads[2].isRepeat, firstResult === 0);
  }
});

test("a relay that accepts no connection causes no repeat", async () => {
  for (const isCauseKnown of [true, false]) {
    const mock = Object.assign(new MockRelays(), { uploadResults: isCauseKnown ? [] : [503] });
    const errors = [isCauseKnown ? new ConnectError("refused") : new TypeError("Failed to fetch")];
    const sendRequest = (request: Request) => {
      const isDue = isCauseKnown ? request.url.includes("/v1/uploads") : mock.uploads.length > 0;
      const error = isDue && errors.pop();
      return error ? Promise.reject(error) : mock.sendRequest(request);
    };
    await mock.deliverValue(
      "es",
      await mock.openClient({ ...ALL_RELAYS, transport: { sendRequest } }),
    );
    assert.deepEqual([errors, mock.uploads.at(-1)?.isRepeat], [[], false]);
  }
});

test("FetchTransport distinguishes a refused connection from a lost response", async () => {
  const server = createServer((socket) => socket.once("data", () => socket.destroy()));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const sendRequest = () => new FetchTransport().sendRequest(new Request(url));
  await assert.rejects(
    sendRequest().finally(() => server.close()),
    TypeError,
  );
  await assert.rejects(sendRequest(), ConnectError);
});

test("three refusals start a long exponential backoff", async () => {
  const relayUrls = Array.from({ length: 30 }, (_, index) => `https://relay-${index}.invalid`);
  for (const fault of [{ unreachablePattern: "relay" }, { uploadResults: Array(99).fill(503) }]) {
    const mock = Object.assign(new MockRelays(), fault);
    const [client, startMs] = [await mock.openClient({ relayUrls }), mock.trueMs];
    const countAttemptsUntil = async (elapsedMs: number) => {
      while (mock.trueMs < startMs + elapsedMs)
        mock.trueMs += (await client.processPending()).nextDelayMs;
      return mock.uploads.length || mock.urls.length;
    };
    await client.record("m0", ["es"]);
    assert.equal(await countAttemptsUntil(30_000), 3);
    // The shortest backoffs are 30, 60, 120 and 240 s.
    assert.ok([6, 9, 12].includes(await countAttemptsUntil(450_000)));
  }
});

test("a short refusal gets one more attempt before the long backoff", async () => {
  const relayUrls = Array.from({ length: 30 }, (_, index) => `https://relay-${index}.invalid`);
  const uploadResults = Array.from({ length: 9 }, () =>
    buildProblem(503, "upload-refused", { "retry-after": "1" }),
  );
  const mock = Object.assign(new MockRelays(), { uploadResults });
  const [client, startMs] = [await mock.openClient({ relayUrls }), mock.trueMs];
  await client.record("m0", ["es"]);
  for (const [elapsedMs, expectedCount] of [
    [2000, 3],
    [5001, 4],
    [32_000, 4],
  ]) {
    while (mock.trueMs < startMs + elapsedMs)
      mock.trueMs += (await client.processPending()).nextDelayMs;
    assert.equal(9 - uploadResults.length, expectedCount);
  }
  const uploadUrls = mock.urls.filter((url) => url.includes("/v1/uploads"));
  assert.equal(uploadUrls[3], uploadUrls[2]);
});

test("a store of release 0.2.0 opens with its queue and its shared tags", async () => {
  const state = await readFile(new URL("data/0.2.0/state.txt", import.meta.url), "utf8");
  const mock = Object.assign(new MockRelays(), { state });
  await mock.drainClient(await mock.openClient());
  assert.deepEqual(
    [mock.listEpochs(), mock.listShareFlags()],
    [
      [100, 100, 100],
      [true, false, true],
    ],
  );
});

test("a store of release 0.3.0 resumes its upload and keeps its session count", async () => {
  const state = await readFile(new URL("data/0.3.0/state.txt", import.meta.url), "utf8");
  const mock = Object.assign(new MockRelays(), { state });
  const client = await mock.openClient({ maxSendDelayMs: undefined });
  await mock.drainClient(client);
  await client.record("m0", ["es"]);
  mock.trueMs += DAY_MS / 2;
  await client.processPending();
  assert.deepEqual(mock.listShareFlags(), [true, false, true]);
  assert.ok(state.includes(bytesToHex(mock.uploads[0].envelopes)));
});

test("stored envelopes of upload version 1 are replaced", async () => {
  const stored = await readFile(new URL("data/0.3.0/state.txt", import.meta.url), "utf8");
  const json = stored.replace(/^2:\w+:/, "").replace('"envelopes"', '"envelopeSizeBytes":256,$&');
  const state = `2:${hash("sha256", `2:${json}`)}:${json}`;
  const mock = Object.assign(new MockRelays(), { state });
  await mock.drainClient(await mock.openClient());
  assert.deepEqual([mock.listShareFlags(), mock.uploads[0].isRepeat], [[true, false, true], true]);
  assert.ok(!state.includes(bytesToHex(mock.uploads[0].envelopes)));
});

test("a signature by a standby key revokes the first key", async () => {
  const mock = new MockRelays();
  const createSeed = (byte: number) => new Uint8Array(32).fill(byte);
  const standbyVerificationKeys = [bytesToHex(ed25519.getPublicKey(createSeed(2)))];
  const codes = [];
  for (const byte of [1, 3, 2, 1, 2]) {
    mock.documents = { relay: await mock.signConfiguration(createSeed(byte)) };
    const client = await mock.openClient({ standbyVerificationKeys });
    await client.record("m0", ["es"]);
    codes.push((await client.processPending()).lastError?.code);
  }
  assert.deepEqual(codes, [undefined, "signature", undefined, "signature", undefined]);
});

test("one pass delivers although a relay and a randomness replica are frozen", async () => {
  const mock = new MockRelays();
  const frozenUrls = new Set<string>();
  const sendRequest = (request: Request) => {
    const limit = request.url.includes("relay") ? 1 : 2;
    const { origin } = new URL(request.url);
    if (frozenUrls.size < limit) frozenUrls.add(origin);
    mock.frozenPattern = frozenUrls.has(origin) ? origin : undefined;
    return mock.sendRequest(request);
  };
  const client = await mock.openClient({ ...ALL_RELAYS, transport: { sendRequest } });
  await client.record("m0", ["es"]);
  assert.equal((await client.processPending()).acknowledgedCount, 1);
  assert.equal(frozenUrls.size, 2);
  assert.ok(!frozenUrls.has(new URL(mock.uploads[0].url).origin));
});

test("a slow upload is never hedged, and a slow configuration once", async () => {
  const mock = new MockRelays();
  const sendRequest = async (request: Request) =>
    setTimeout(request.url.includes("relay") ? 3500 : 0, await mock.sendRequest(request));
  const client = await mock.openClient({ ...ALL_RELAYS, transport: { sendRequest } });
  await mock.deliverValue("es", client);
  const configurationUrls = mock.urls.filter((url) => url.includes("/v1/configuration"));
  assert.deepEqual([configurationUrls.length, mock.uploads.length], [2, 1]);
});

test("an upload moves to the next relay after a refusal, or after a failed retry", async () => {
  const proxyFailure = new Response(null, { status: 503 });
  for (const [uploadResults, expectedFlags] of [
    [
      [410, 503],
      [false, false],
    ],
    [[proxyFailure], [true]],
    [
      [0, 0],
      [true, false],
    ],
    [
      [0, 429],
      [true, false],
    ],
  ] as const) {
    const mock = Object.assign(new MockRelays(), { uploadResults: [...uploadResults] });
    await mock.deliverValue("es", await mock.openClient(ALL_RELAYS));
    const [first, ...retries] = mock.uploads;
    assert.deepEqual(
      retries.map(({ url }) => url === first.url),
      expectedFlags,
    );
    for (const { envelopes, isRepeat, timeMs } of retries) {
      const [isUnknown] = expectedFlags;
      assert.deepEqual(
        [envelopes, isRepeat, timeMs > first.timeMs],
        [first.envelopes, isUnknown, isUnknown],
      );
    }
  }
});

test("Retry-After applies to its relay only", async () => {
  const mock = new MockRelays();
  const buildRefusal = (seconds: number) =>
    buildProblem(503, "upload-refused", { "retry-after": `${seconds}` });
  mock.uploadResults = [400, 200, 300].map(buildRefusal);
  await mock.deliverValue("es", await mock.openClient(ALL_RELAYS));
  const [first, second, , retry] = mock.uploads;
  assert.equal(retry.url, second.url);
  assert.ok(Math.abs(retry.timeMs - first.timeMs - 200_500) <= 500);
});

test("the slot is the signed one whatever the clock, and 168 for a held report", async () => {
  for (const [holdUntilKeyDestroyed, expectedSlot] of [
    [false, 24],
    [true, 168],
  ] as const) {
    const mock = Object.assign(new MockRelays(), { clockErrorMs: 3 * DAY_MS });
    mock.registeredMetrics = METRICS.slice(0, 1);
    await mock.deliverValue("es", await mock.openClient({ holdUntilKeyDestroyed }));
    assert.deepEqual([mock.listEpochs(), mock.reports[0].readUInt16BE(13)], [[100], expectedSlot]);
  }
});

test("a closing epoch does not delay the next, and only the signed time drops its reports", async () => {
  const mock = Object.assign(new MockRelays(), { uploadResults: [503] });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  await client.processPending();
  Object.assign(mock, { trueMs: SCHEDULE.getCloseMs(100) - 1, clockErrorMs: DAY_MS });
  await client.record("m0", ["es"]);
  await client.processPending();
  assert.deepEqual([mock.listEpochs(), mock.drops], [[101], []]);
  mock.trueMs += 1;
  await mock.drainClient(client);
  assert.deepEqual(mock.drops, [{ metricName: "m0", reason: "epoch_closed" }]);
});

test("a store that used collectors keeps its share and its queue when it moves to relays", async () => {
  for (const [trueMs, expectedEpochs, expectedFlags] of [
    [SCHEDULE.getStartMs(100) + DAY_MS, [100, 100], [true, false]],
    // No relay has the previous epoch's envelope key, so only the unsealed measurement arrives.
    [SCHEDULE.getStartMs(101), [101], [true]],
  ] as const) {
    const direct = Object.assign(new Mock(), { reportStatuses: [500] });
    const client = await direct.openClient();
    await recordValues(client, ["es", "es"]);
    await client.processPending();
    const mock = Object.assign(new MockRelays(), { state: direct.state, trueMs });
    await mock.drainClient(await mock.openClient());
    assert.deepEqual([mock.listEpochs(), mock.listShareFlags()], [expectedEpochs, expectedFlags]);
    assert.equal(mock.drops.length, 2 - expectedEpochs.length);
  }
});

test("a crash at any write of a session neither loses nor repeats a report", async () => {
  for (let writeCount = 0; writeCount <= 6; writeCount++) {
    const mock = new MockRelays();
    const client = await mock.openClient();
    await recordValues(client, ["es", "es"]);
    mock.remainingWriteCount = writeCount;
    assert.equal(
      (await client.processPending()).lastError?.code,
      writeCount < 6 ? "store" : undefined,
    );
    mock.remainingWriteCount = Infinity;
    await mock.drainClient(await mock.openClient());
    assert.deepEqual(mock.listShareFlags(), [true, false]);
  }
});

test("an upload is not offered to another relay after disable", async () => {
  const mock = Object.assign(new MockRelays(), { uploadResults: [503] });
  const sendRequest = async (request: Request): Promise<Response> => {
    if (request.url.includes("/v1/uploads")) await client.disable();
    return mock.sendRequest(request);
  };
  const client = await mock.openClient({ ...ALL_RELAYS, transport: { sendRequest } });
  await mock.deliverValue("es", client);
  assert.deepEqual([mock.uploads.length, mock.reports.length], [1, 0]);
});

test("run uploads a burst once, and then waits for the interval unless it is flushed", async () => {
  const mock = new MockRelays();
  const client = await mock.openClient({ maxSendDelayMs: 600_000 });
  const controller = new AbortController();
  const loop = client.run(controller.signal);
  await recordValues(client, Array<string>(9).fill("es"));
  await retryAssertion(async () => assert.equal(await client.countPending(), 0));
  await client.record("m0", ["es"]);
  assert.deepEqual(await client.processPending(), { acknowledgedCount: 0, nextDelayMs: 600_000 });
  await client.flush();
  controller.abort();
  await loop;
  assert.deepEqual(
    mock.uploads.map(({ envelopes }) => envelopes.length / ENVELOPE_BYTES),
    [16, 8],
  );
});

test("invalid relay options are refused with their cause", async () => {
  const cases: [object, RegExp][] = [
    [{ relayUrls: undefined }, /relayUrls must be a non-empty array/],
    [{ relayUrls: ["http://relay.invalid"] }, /expected an https URL/],
    [{ verificationKey: undefined }, /verificationKey/],
    [{ verificationKey: "00".repeat(32) }, /verificationKey/],
    [{ collectorUrls: ["https://collector.invalid"] }, /collectorUrls excludes relayUrls/],
  ];
  for (const [options, message] of cases) {
    await assert.rejects(new MockRelays().openClient(options), { code: "config", message });
  }
});

test("after a lost state, a replayed configuration does not use up the skipped epoch", async () => {
  const mock = new MockRelays();
  const oldDocument = await mock.signConfiguration();
  mock.trueMs += 7 * DAY_MS;
  await mock.deliverValue("es");
  Object.assign(mock, { state: "damaged", documents: { relay: oldDocument } });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  await client.processPending();
  mock.documents = {};
  await mock.drainClient(client);
  assert.deepEqual(mock.listEpochs(), [101, 102]);
});

test("a session uses one relay unless its forwarding fails, and no attempt repeats an element", async () => {
  for (const [fault, isRelayKept] of [
    ["none", true],
    ["refused", true],
    ["reset", false],
    ["frozen", false],
  ] as const) {
    const mock = Object.assign(new MockRelays(), { forwardsEvaluations: true });
    const [hosts, bodies] = [[] as string[], new Set<string>()];
    const sendRequest = async (request: Request) => {
      if (request.method === "GET") return mock.sendRequest(request);
      hosts.push(new URL(request.url).host);
      bodies.add(bytesToHex(new Uint8Array(await request.clone().arrayBuffer(), 0, 32)));
      if (fault === "none" || hosts.length > 1) return mock.sendRequest(request);
      if (fault === "reset") throw new Error("connection reset");
      if (fault === "frozen") await new Promise(() => undefined);
      return new Response(null, { status: 502 });
    };
    const client = await mock.openClient({ ...ALL_RELAYS, transport: { sendRequest } });
    await client.record("m0", ["es"]);
    assert.equal((await client.processPending()).acknowledgedCount, 1);
    assert.deepEqual(
      hosts.map((host) => host.startsWith("relay")),
      fault === "none" ? [true, true] : [true, false, true],
    );
    assert.deepEqual([hosts.at(-1) === hosts[0], bodies.size], [isRelayKept, hosts.length]);
  }
});

test("overloaded replicas behind a relay get no direct request", async () => {
  const mock = Object.assign(new MockRelays(), { forwardsEvaluations: true });
  const [startMs, refusals] = [
    mock.trueMs,
    [buildProblem(503, undefined, { "retry-after": "20" })],
  ];
  const sendRequest = async (request: Request) =>
    (request.url.includes("evaluate") ? refusals.pop() : undefined) ?? mock.sendRequest(request);
  await mock.deliverValue("es", await mock.openClient({ transport: { sendRequest } }));
  assert.ok(
    mock.uploads[0].timeMs >= startMs + 20_000 && mock.urls.every((url) => url.includes("relay")),
  );
});

test("the randomness key is replaceable until an evaluation has passed", async () => {
  const mock = Object.assign(new MockRelays(), { keySeeds: [1, 0, 0] });
  const client = await mock.openClient();
  await client.record("m0", ["es"]);
  assert.equal((await client.processPending()).lastError?.code, "oprf");
  mock.keySeeds = [1, 1, 1];
  await mock.drainClient(client);
  assert.deepEqual(mock.listEpochs(), [100]);
});

test("an upload with an unknown outcome moves to the next relay in the list", async () => {
  for (let index = 0; index < 12; index++) {
    const mock = Object.assign(new MockRelays(), { uploadResults: [0, 0] });
    await mock.deliverValue("es", await mock.openClient(ALL_RELAYS));
    const [first, , last] = mock.uploads.map(({ url }) => RELAY_URLS.indexOf(new URL(url).origin));
    assert.equal(last, (first + 1) % 3);
  }
});

test("a fallback relay is the second choice, but no successor of a near one", async () => {
  const options = { ...ALL_RELAYS, fallbackRelayCount: 1 };
  for (let index = 0; index < 12; index++) {
    for (const uploadResults of [[503], [0, 0]]) {
      const isRefusal = uploadResults.length === 1;
      const mock = Object.assign(new MockRelays(), { uploadResults });
      await mock.deliverValue("es", await mock.openClient(options));
      const indexes = mock.uploads.map(({ url }) => RELAY_URLS.indexOf(new URL(url).origin));
      assert.ok(indexes[0] < 2);
      assert.equal(indexes.at(-1), isRefusal ? 2 : 1 - indexes[0]);
    }
  }
  await assert.rejects(
    new MockRelays().openClient({ ...options, fallbackRelayCount: 3 }),
    /fallbackRelayCount/,
  );
});

test("a held report waits for an epoch that is announced early", async () => {
  const mock = Object.assign(new MockRelays(), { replicaLagsMs: [2000, 2000] });
  const client = await mock.openClient({ holdUntilKeyDestroyed: true });
  await client.record("m0", ["es"]);
  await client.processPending();
  mock.trueMs = SCHEDULE.getStartMs(101);
  await mock.drainClient(client);
  const delayMs = mock.uploads[0].timeMs - SCHEDULE.getStartMs(101);
  assert.ok(delayMs >= 2000 && delayMs < 6000, `${delayMs}`);
});

test("a prefetched configuration neither ends the epoch nor releases held reports", async () => {
  const nextEpoch = Object.assign(new MockRelays(), { trueMs: SCHEDULE.getStartMs(101) });
  for (const holdUntilKeyDestroyed of [false, true]) {
    const mock = new MockRelays();
    const client = await mock.openClient({ holdUntilKeyDestroyed });
    for (const isEarly of [false, true, false]) {
      mock.documents = isEarly ? { relay: await nextEpoch.signConfiguration() } : {};
      await client.record("m0", ["es"]);
      await client.processPending();
      mock.trueMs += 600_000;
    }
    assert.deepEqual(mock.listEpochs(), holdUntilKeyDestroyed ? [] : [100, 100, 100]);
  }
});

test("the envelope key does not identify the relay of an earlier session", async () => {
  const mock = new MockRelays();
  for (mock.envelopeSeed of [0, 1000]) {
    const client = await mock.openClient();
    await client.record("m0", ["es"]);
    await client.processPending();
  }
  assert.deepEqual(mock.listShareFlags(), [true, false]);
});

test("the online event ends the backoff of an offline client", async (context) => {
  const page = new EventTarget();
  const listenerMethods = {
    addEventListener: page.addEventListener.bind(page),
    removeEventListener: page.removeEventListener.bind(page),
  };
  // Node 20 has no `navigator`.
  Object.assign(globalThis, listenerMethods, "navigator" in globalThis ? {} : { navigator: {} });
  const mock = Object.assign(new MockRelays(), { lockName: "online" });
  const [client, controller] = [await mock.openClient(), new AbortController()];
  mock.unreachablePattern = "relay";
  await client.record("m0", ["es"]);
  await client.processPending();
  context.after(() => controller.abort());
  void client.run(controller.signal);
  await setTimeout(0);
  mock.unreachablePattern = undefined;
  page.dispatchEvent(new Event("online"));
  await client.processPending();
  assert.equal(mock.reports.length, 1);
});

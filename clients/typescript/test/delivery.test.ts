/** Shares, randomness, delays and retries within one epoch. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { ObliviousTransport } from "../src/index.js";
import { retryAssertion } from "./harness/cluster.js";
import { DAY_MS, generateMutations, METRICS, Mock, SCHEDULE } from "./harness/mock.js";

test("a share is sent once per tag, and randomness is fetched once per prefix", async () => {
  const mock = new Mock();
  for (const value of ["es", "es", "de", "es"]) {
    await mock.deliverValue(value);
    mock.trueMs += DAY_MS;
  }
  assert.deepEqual(mock.listShareFlags(), [true, false, true, false]);
  assert.deepEqual(mock.evaluationSizes, [1, 1]);
  const slots = mock.reports.map((report) => report.readUInt16BE(13));
  assert.deepEqual(slots, [24, 48, 72, 96]);
});

test("prefixes are batched up to 128", async () => {
  const mock = new Mock();
  const client = await mock.openClient();
  for (let index = 0; index < 129; index++) await client.record("m0", [`${index}`]);
  assert.equal((await client.processPending()).acknowledgedCount, 129);
  assert.deepEqual(mock.evaluationSizes, [128, 1]);
});

test("retries have identical bytes, back off and block the next report", async () => {
  const mock = new Mock();
  mock.reportStatuses = [503, 0, 425, 422, 500, 200];
  await (await mock.openClient()).record("m0", ["es"]);
  await mock.deliverValue("es");
  const { attempts } = mock;
  assert.equal(
    attempts.findIndex(({ report }) => !report.equals(attempts[0].report)),
    7,
  );
  assert.ok(attempts[1].timeMs - attempts[0].timeMs >= 20_000);
  assert.ok(Math.abs(attempts[6].timeMs - attempts[5].timeMs - 24_000) <= 8000);
  assert.deepEqual(mock.listShareFlags(), [true, false]);
});

test("a dropped report releases only its own shares", async () => {
  const mock = new Mock();
  mock.reportStatuses = [400, 204, 400, 204];
  for (let index = 0; index < 4; index++) await mock.deliverValue("es");
  assert.deepEqual(mock.listShareFlags(), [true, false]);
});

test("reports are spread in time, also after a suspension", async () => {
  for (const suspensionMs of [0, DAY_MS]) {
    const mock = new Mock();
    const client = await mock.openClient({ maxSendDelayMs: undefined });
    for (const { name } of METRICS) await client.record(name, ["es"]);
    await client.processPending();
    const startMs = (mock.trueMs += suspensionMs);
    await mock.drainClient(client);
    assert.ok(new Set(mock.attempts.map(({ timeMs }) => timeMs)).size >= 20);
    assert.ok(mock.trueMs <= startMs + 600_000);
  }
});

test("unverifiable randomness is never used", async () => {
  const cases = { oprf: [1, 0, 0], key_disagreement: [1, 1, 0], pin_violation: [1, 1, 1] };
  for (const [expectedCode, keySeeds] of Object.entries(cases)) {
    const mock = new Mock();
    await mock.deliverValue("de");
    mock.keySeeds = keySeeds;
    const client = await mock.openClient();
    await client.record("m0", ["es"]);
    assert.equal((await client.processPending()).lastError?.code, expectedCode);
    assert.equal(mock.attempts.length, 1);
    mock.keySeeds = [0, 0, 0];
    mock.evaluationStatuses = [425, 429, 503];
    await mock.drainClient(client);
    assert.deepEqual(mock.listShareFlags(), [true, true]);
  }
});

test("every mutation of a service's document is an error, and pins nothing", async () => {
  const mock = new Mock();
  await (await mock.openClient()).record("m0", ["es"]);
  const originalState = mock.state;
  for (const path of ["/v1/keys", "/v1/config"]) {
    const response = await mock.sendRequest(new Request(`http://service.invalid${path}`));
    // A mutation before `current_epoch` can yield another valid time or list of metrics.
    const [prefix, suffix] = (await response.text()).split(/(?="current_epoch")/);
    for (const body of [
      ...[...generateMutations(Buffer.from(suffix))].map((bytes) =>
        Buffer.concat([Buffer.from(prefix), bytes]),
      ),
      ...(path === "/v1/config" ? [`{${suffix}`, `{"metrics":[{"name":"m0"}],${suffix}`] : []),
      "null",
      "[]",
      new Uint8Array(17 << 20),
    ]) {
      const sendRequest = async (request: Request) =>
        request.url.endsWith(path) ? new Response(body) : mock.sendRequest(request);
      const client = await mock.openClient({ transport: { sendRequest } });
      assert.ok((await client.processPending()).lastError);
      assert.equal(mock.state, originalState);
    }
  }
});

test("delivery survives one failed server of each service", async () => {
  const mock = new Mock();
  const client = await mock.openClient();
  for (const pattern of ["-1.", "-2."]) {
    mock.unreachablePattern = pattern;
    await mock.deliverValue(pattern, client);
  }
  assert.deepEqual(mock.listEpochs(), [100, 100]);
});

test("run delivers later measurements and stops when aborted", async () => {
  const mock = new Mock();
  const client = await mock.openClient();
  const controller = new AbortController();
  const loop = client.run(controller.signal);
  for (const value of ["es", "de"]) {
    await client.record("m0", [value]);
    await retryAssertion(async () => assert.equal(await client.countPending(), 0));
  }
  controller.abort();
  await loop;
  assert.equal(mock.reports.length, 2);
  await assert.rejects(client.flush(controller.signal), { name: "AbortError" });
});

test("invalid measurements and a full queue are refused", async () => {
  const client = await new Mock().openClient({ maxPendingCount: 1 });
  await assert.rejects(client.record("absent", ["es"]), { code: "unknown_metric" });
  for (const values of [[], ["a", "b"], ["\ud800"], [3], "a", new Array(1)]) {
    await assert.rejects(client.record("m0", values as string[]), { code: "value" });
  }
  await assert.rejects(client.record("m0", ["ññ🌻a"]), {
    message: "value of attribute locale has 9 bytes, above maxBytes 8",
  });
  await client.record("m0", ["ññ🌻"]);
  await assert.rejects(client.record("m0", ["es"]), { code: "queue_full" });
});

test("invalid options are refused with their cause", async () => {
  const metrics = [{ ...METRICS[0], threshold: 49 }];
  const cases: [object, RegExp][] = [
    [{ metrics }, /49, below minimumThreshold 50/],
    [{ metrics: [METRICS[0], METRICS[0]] }, /defined twice/],
    [{ metrics: [{ name: "m", attributes: [{ name: "a", max_bytes: 8 }] }] }, /max_bytes/],
    [{ metrics: [{ ...METRICS[0], name: "a b" }] }, /does not match/],
    [{ collectorUrls: ["collector.invalid"] }, /collectorUrls/],
    [{ randomnessUrls: [] }, /randomnessUrls/],
    [{ store: undefined }, /store is missing/],
    [{ holdUntilKeyDestroyd: true }, /unknown keys/],
    [{ holdUntilKeyDestroyed: true, schedule: { gracePeriodS: 0 } }, /gracePeriodS/],
  ];
  for (const [options, message] of cases) {
    await assert.rejects(new Mock().openClient(options), { code: "config", message });
  }
  await new Mock().openClient({ metrics, minimumThreshold: 49 });
});

test("a relay needs HTTPS unless it is on loopback", () => {
  const cases: [string, RegExp][] = [
    ["http://relay.invalid", /^relayUrl/],
    ["http://127.0.0.1.invalid", /^relayUrl/],
    ["https://relay.invalid", /^gatewayKeys/],
    ["http://localhost", /^gatewayKeys/],
    ["http://127.0.0.1:8090", /^gatewayKeys/],
    ["http://[::1]:8090", /^gatewayKeys/],
  ];
  for (const [relayUrl, message] of cases) {
    assert.throws(() => new ObliviousTransport(relayUrl, new Uint8Array()), { message });
  }
});

test("one 10-second session a day delivers each report by its third session", async () => {
  const mock = Object.assign(new Mock(), { trueMs: SCHEDULE.getStartMs(100) });
  const counts: number[] = [];
  for (let dayIndex = 0; dayIndex < 10; dayIndex++) {
    const endMs = (mock.trueMs = SCHEDULE.getStartMs(100) + dayIndex * DAY_MS) + 10_000;
    const client = await mock.openClient({ maxSendDelayMs: undefined });
    if (dayIndex < 7) for (const { name } of METRICS) await client.record(name, ["es"]);
    while (mock.trueMs < endMs) mock.trueMs += (await client.processPending()).nextDelayMs;
    counts.push(mock.reports.length);
  }
  assert.ok(counts[0] < 10 && counts[6] >= 125, counts.join());
  assert.deepEqual([mock.reports.length, mock.drops], [175, []]);
});

test("a restart keeps a delay that has not ended, and a slow server does not shorten it", async () => {
  const mock = new Mock();
  const sendRequest = (request: Request) => {
    if (request.url.endsWith("/v1/reports") && mock.attempts.length < 2) mock.trueMs += 700_000;
    return mock.sendRequest(request);
  };
  const openClient = () =>
    mock.openClient({ maxSendDelayMs: undefined, transport: { sendRequest } });
  const client = await openClient();
  for (const { name } of METRICS) await client.record(name, ["es"]);
  const { nextDelayMs } = await client.processPending();
  assert.equal((await (await openClient()).processPending()).nextDelayMs, nextDelayMs);
  await mock.drainClient(client);
  assert.ok(mock.trueMs - mock.attempts[1].timeMs > 60_000);
});

test("a client leaves a randomness replica whose key the collector does not confirm", async () => {
  for (let clientIndex = 0; clientIndex < 12; clientIndex++) {
    const mock = new Mock();
    let wrongOrigin: string | undefined;
    const sendRequest = (request: Request, service: string) => {
      const { origin } = new URL(request.url);
      if (service === "randomness") mock.keySeeds[1] = Number(origin === (wrongOrigin ??= origin));
      return mock.sendRequest(request);
    };
    const client = await mock.openClient({ transport: { sendRequest } });
    await client.record("m0", ["es"]);
    mock.trueMs += (await client.processPending()).nextDelayMs;
    assert.equal((await client.processPending()).acknowledgedCount, 1);
  }
});

test("every drop is reported although onDrop throws", async (context) => {
  const [mock, logError] = [new Mock(), context.mock.method(console, "error", () => undefined)];
  const client = await mock.openClient({ onDrop: () => assert.fail("defect in the callback") });
  for (const value of ["a", "b"]) await client.record("m0", [value]);
  mock.trueMs += 60 * DAY_MS;
  await mock.drainClient(client);
  assert.equal(logError.mock.callCount(), 2);
});

test("the delays of one metric's reports do not add up", async () => {
  const mock = new Mock();
  const [client, startMs] = [await mock.openClient({ maxSendDelayMs: 600_000 }), mock.trueMs];
  for (let index = 0; index < 30; index++) await client.record("m0", ["es"]);
  await mock.drainClient(client);
  const timesMs = mock.attempts.map(({ timeMs }) => timeMs - startMs);
  assert.ok(timesMs[29] <= 600_000 && timesMs[29] - timesMs[0] > 120_000, timesMs.join());
  assert.equal(mock.listShareFlags().lastIndexOf(true), 0);
});

test("a hanging replica does not delay a sealed report", async () => {
  const mock = Object.assign(new Mock(), { reportStatuses: [503] });
  const first = await mock.openClient();
  await first.record("m0", ["es"]);
  await first.processPending();
  mock.trueMs += 3_600_000;
  let endHang!: () => void;
  const hang = new Promise<void>((resolve) => (endHang = resolve));
  const sendRequest = async (request: Request) => {
    if (request.url.includes("randomness")) await hang;
    return mock.sendRequest(request);
  };
  const second = await mock.openClient({ transport: { sendRequest } });
  await second.record("m0", ["de"]);
  const pass = second.processPending();
  await new Promise((resolve) => globalThis.setTimeout(resolve, 10_000));
  const reportCount = mock.reports.length;
  endHang();
  await pass;
  assert.equal(mock.reports.length, 2);
  assert.equal(reportCount, 1, "the sealed report waited");
});

/** Session tokens: when the client obtains them, and what a server can link by them. */

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { ed25519, ristretto255_oprf } from "@noble/curves/ed25519.js";
import { Client, FetchTransport, parseClientConfig, type Transport } from "../src/index.js";
import { encodeInteger, splitBytes } from "../src/protocol/encoding.js";
import { FileStore } from "../src/stores/file.js";
import { startCluster } from "./harness/cluster.js";
import { MockRelays } from "./harness/mock-relays.js";
import { buildProblem } from "./harness/mock.js";
import { createTemporaryDirectory } from "./harness/processes.js";

const HOUR_MS = 3_600_000;
const TOKEN_COUNT = 16;
const { voprf } = ristretto255_oprf;

/** The relays require tokens. Only the test on real processes verifies them. */
class MockIssuer extends MockRelays {
  fault?: "down" | "lost_response" | "unsigned_key" | "other_key";
  /** Those of a relay that accepts and requires tokens. */
  tokenFlags = 12;
  readonly issuances: { timeMs: number; epoch: number; body: string }[] = [];
  readonly spends: { timeMs: number; token: string | null }[] = [];
  readonly errors: string[] = [];

  override async openClient(): Promise<Client> {
    const client = await super.openClient({
      issuerUrl: "https://issuer.invalid",
      onError: ({ message }) => this.errors.push(message),
    });
    client.setEnrollmentCredential("credential");
    return client;
  }

  /** Starts the application, records a new value, and runs for `durationMs` of one day. */
  async runVisit(durationMs: number, shouldRecord = true): Promise<void> {
    const [client, startMs] = [await this.openClient(), this.trueMs];
    if (shouldRecord) await client.record("m0", [(startMs % 2 ** 32).toString(16)]);
    while (this.trueMs <= startMs + durationMs) {
      const { nextDelayMs } = await client.processPending();
      this.trueMs += Math.max(1, nextDelayMs);
    }
    this.trueMs = startMs + Math.max(durationMs, 24 * HOUR_MS);
  }

  countTokens(): number {
    return new Set(this.spends.map(({ token }) => token)).size;
  }

  override async sendRequest(request: Request): Promise<Response> {
    const url = new URL(request.url);
    if (url.host === "issuer.invalid") return new Response(await this.answerIssuance(request));
    if (request.method === "GET") {
      const response = await super.sendRequest(request);
      if (url.pathname !== "/v1/configuration") return response;
      const body = new Uint8Array(await response.arrayBuffer());
      return new Response(body.with(1, body[1] | this.tokenFlags));
    }
    this.spends.push({ timeMs: this.trueMs, token: url.searchParams.get("token") });
    url.searchParams.delete("token");
    return super.sendRequest(new Request(url, { method: "POST", body: await request.blob() }));
  }

  private async answerIssuance(request: Request): Promise<Buffer<ArrayBuffer>> {
    if (this.fault === "down") throw new Error("connection refused");
    const deriveKeys = (epoch: number) =>
      voprf.deriveKeyPair(encodeInteger(epoch, 32), new Uint8Array());
    if (request.method === "GET") {
      const epoch = this.schedule.getEpoch(this.trueMs);
      const documents = [epoch, epoch + 1].map((epoch) => {
        const content = Buffer.from([epoch % 256, 0, TOKEN_COUNT, ...deriveKeys(epoch).publicKey]);
        const seed = new Uint8Array(32).fill(this.fault === "unsigned_key" ? 2 : 1);
        const signature = ed25519.sign(
          Buffer.concat([Buffer.from("asterism-v1 issuer key"), content]),
          seed,
        );
        return Buffer.concat([encodeInteger(99, 2), content, signature]);
      });
      const remainingS = Math.ceil((this.schedule.getStartMs(epoch + 1) - this.trueMs) / 1000);
      return Buffer.concat([encodeInteger(epoch, 4), encodeInteger(remainingS, 4), ...documents]);
    }
    const body = Buffer.from(await request.arrayBuffer());
    const [epoch, vector] = [body.readUInt32BE(), body.subarray(-2 - 32 * TOKEN_COUNT)];
    this.issuances.push({ timeMs: this.trueMs, epoch, body: body.toString("hex") });
    if (this.fault === "lost_response") throw new Error("connection reset");
    const { secretKey, publicKey } = deriveKeys(this.fault === "other_key" ? 0 : epoch);
    const { evaluated, proof } = voprf.blindEvaluateBatch(
      secretKey,
      publicKey,
      splitBytes(vector.subarray(2), 32),
    );
    return Buffer.concat([vector.subarray(0, 2), ...evaluated, proof]);
  }
}

test("each session has its own token, and none follows an issuance at once", async () => {
  const mock = new MockIssuer();
  for (let day = 0; day < 13; day++) await mock.runVisit(0);
  await mock.runVisit(3 * HOUR_MS, false);
  assert.equal(mock.reports.length, 13);
  assert.equal(mock.countTokens(), new Set(mock.spends.map(({ timeMs }) => timeMs)).size);
  assert.equal(mock.spends.length, 2 * mock.countTokens());
  const firstEpoch = mock.issuances[0].epoch;
  assert.deepEqual(
    mock.issuances.slice(0, 3).map(({ epoch }) => epoch - firstEpoch),
    [0, 1, 2],
  );
  for (const { timeMs } of mock.issuances)
    assert.ok(mock.spends.every((spend) => spend.timeMs !== timeMs));
});

test("an outage of the issuer loses nothing, and a request is repeated until it is answered", async () => {
  const mock = new MockIssuer();
  for (const fault of ["down", "lost_response"] as const) {
    mock.fault = fault;
    await mock.runVisit(10_000);
  }
  assert.ok(mock.errors.some((error) => error.endsWith("the issuer has not answered yet")));
  mock.fault = undefined;
  await mock.runVisit(3 * HOUR_MS);
  assert.equal(mock.reports.length, 3);
  assert.equal(new Set(mock.issuances.map(({ body }) => body)).size, 2);
  mock.fault = "down";
  for (let day = 0; day < 8; day++) await mock.runVisit(0);
  await mock.runVisit(3 * HOUR_MS, false);
  assert.equal(mock.reports.length, 11);
});

test("weekly visits report at once if tokens are counted, and by the next if required", async () => {
  for (const [tokenFlags, expected] of [
    [4, [1, 2, 3, 4]],
    [12, [0, 2, 2, 4]],
  ] as const) {
    const [mock, counts] = [new MockIssuer(), [] as number[]];
    mock.tokenFlags = tokenFlags;
    for (let week = 0; week < 4; week++) {
      await mock.runVisit(0);
      // The issuance of a visit that finds no batch is in its second pass.
      mock.trueMs -= 24 * HOUR_MS;
      await mock.runVisit(0, false);
      mock.trueMs += 6 * 24 * HOUR_MS;
      counts.push(mock.reports.length);
    }
    assert.deepEqual(counts, expected);
  }
});

test("a token under another key is never shown", async () => {
  for (const fault of ["unsigned_key", "other_key"] as const) {
    const mock = new MockIssuer();
    mock.fault = fault;
    await mock.runVisit(0);
    mock.fault = "down";
    await mock.runVisit(2 * HOUR_MS);
    assert.deepEqual([mock.spends, mock.issuances.length], [[], Number(fault === "other_key")]);
  }
});

test("a repeated upload keeps its token until a relay finds it spent", async () => {
  const mock = new MockIssuer();
  await mock.runVisit(0, false);
  mock.uploadResults = [0, 0];
  await mock.runVisit(0);
  await mock.runVisit(HOUR_MS, false);
  assert.deepEqual([mock.uploads.length, mock.countTokens()], [3, 1]);
  mock.uploadResults = [buildProblem(409, "upload-refused")];
  await mock.runVisit(HOUR_MS);
  assert.deepEqual([mock.reports.length, mock.countTokens()], [2, 3]);
});

test("an outage of four days leaves tokens for its end", async () => {
  const mock = new MockIssuer();
  mock.unreachablePattern = "randomness";
  await mock.runVisit(96 * HOUR_MS);
  assert.ok(mock.countTokens() >= 4 && mock.countTokens() <= 12, `${mock.countTokens()}`);
  mock.unreachablePattern = undefined;
  await mock.runVisit(23 * HOUR_MS, false);
  assert.equal(mock.reports.length, 1);
});

test("enrolled clients count exactly on real processes, through crashes and lost responses", async (context) => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const jwksPath = join(createTemporaryDirectory(), "jwks.json");
  await writeFile(jwksPath, JSON.stringify({ keys: [publicKey.export({ format: "jwk" })] }));
  const cluster = await startCluster(context, {
    metrics: [{ name: "theme", threshold: 5, attributes: [{ name: "color" }] }],
    initOptions: `--minimum-threshold 5 --jwks ${jwksPath} --enrollment required --tokens-per-epoch 6`,
  });
  const options = parseClientConfig(await cluster.runOperatorCommand("client-config"));
  const openClient = async (subject: number) => {
    const lostPaths = new Set<string>();
    const transport: Transport = {
      async sendRequest(request, service) {
        const [response, { pathname }] = [
          await new FetchTransport().sendRequest(request, service),
          new URL(request.url),
        ];
        if (request.method === "GET" || lostPaths.has(pathname)) return response;
        lostPaths.add(pathname);
        throw new Error("connection reset");
      },
    };
    const store = new FileStore(createTemporaryDirectory());
    const client = await Client.open({ ...options, minimumThreshold: 5, store, transport });
    const parts = [{ alg: "EdDSA" }, { sub: `${subject}`, aud: "asterism", exp: 2 ** 32 }];
    const message = parts
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    client.setEnrollmentCredential(
      `${message}.${sign(null, Buffer.from(message), privateKey).toString("base64url")}`,
    );
    return client;
  };
  const clients = await Promise.all([1, 2, 3, 4, 5].map(openClient));
  const reportColor = (color: string) =>
    Promise.all(
      clients.map((client) => client.record("theme", [color]).then(() => client.flush())),
    );
  await reportColor("dark");
  for (const name of ["issuer", "relay-1", "randomness-1"]) cluster.processes[name].kill("SIGKILL");
  await reportColor("light");
  await cluster.waitForResults({ counted: 10, sealed: 0, rows: { dark: [5, 5], light: [5, 5] } });
});

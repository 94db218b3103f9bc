/** Both services, a store and a clock in memory. The cryptography is real. */

import assert from "node:assert/strict";
import os from "node:os";
import type { TestContext } from "node:test";
import { ristretto255_oprf } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  Client,
  type ClientOptions,
  type DroppedMeasurement,
  type MetricDefinition,
  type StateStore,
  type Transport,
} from "../../src/index.js";
import { Metric } from "../../src/protocol/metric.js";
import { getScheduleId, Schedule } from "../../src/protocol/schedule.js";
import { openReport } from "./reports.js";

export const DAY_MS = 86_400_000;
export const SCHEDULE = new Schedule();
export const METRICS = Array.from({ length: 25 }, (_, index) => ({
  name: `m${index}`,
  attributes: [{ name: "locale", maxBytes: 8 }],
}));
const { oprf, voprf } = ristretto255_oprf;
const keyPairs = new Map<string, ReturnType<typeof voprf.deriveKeyPair>>();

export class Mock implements Transport, StateStore {
  trueMs = SCHEDULE.getStartMs(100) + DAY_MS;
  schedule = SCHEDULE;
  namedSchedules: Schedule[] = [];
  registeredMetrics: MetricDefinition[] = METRICS;
  clockErrorMs = 0;
  state?: string;
  remainingWriteCount = Infinity;
  /** Seeds of the key that evaluates, the key in `/v1/keys` and the key in `/v1/config`. */
  keySeeds = [0, 0, 0];
  /** How far the clock of each randomness replica is behind, in `/v1/keys`. */
  replicaLagsMs = [0, 0];
  /** For how long the replicas keep a key after its epoch. */
  destructionDelayMs = 0;
  /** Statuses for the next reports. 0 saves the report and loses the response. */
  reportStatuses: number[] = [];
  evaluationStatuses: number[] = [];
  /** Requests whose URL contains this fail. */
  unreachablePattern?: string;
  /** The client is suspended for this long before it gets the next response. */
  suspensionMs = 0;
  requestCount = 0;
  /** The length of each state that was written. */
  readonly writeSizes: number[] = [];
  readonly drops: DroppedMeasurement[] = [];
  readonly evaluationSizes: number[] = [];
  readonly attempts: { timeMs: number; report: Buffer }[] = [];
  /** The distinct saved reports. */
  readonly reports: Buffer[] = [];
  private hasSystemClocks = false;

  /** Until the end of the test, clients read this mock's time and uptime from the system. */
  replaceSystemClocks(context: TestContext): void {
    context.mock.reset();
    context.mock.method(Date, "now", () => this.trueMs + this.clockErrorMs);
    context.mock.method(os, "uptime", () => this.trueMs / 1000);
    this.hasSystemClocks = true;
  }

  openClient(overrides: Partial<ClientOptions> = {}): Promise<Client> {
    return Client.open({
      collectorUrls: ["http://collector-1.invalid", "http://collector-2.invalid/"],
      randomnessUrls: ["http://randomness-1.invalid", "http://randomness-2.invalid/"],
      metrics: METRICS,
      store: this,
      transport: { sendRequest: (request) => this.sendAndSuspend(request) },
      maxSendDelayMs: 0,
      readUnixMs: this.hasSystemClocks ? undefined : () => this.trueMs + this.clockErrorMs,
      onDrop: (drop) => this.drops.push(drop),
      ...overrides,
    });
  }

  /** Runs `client` in virtual time until nothing is pending. */
  async drainClient(client: Client): Promise<void> {
    for (let passCount = 0; passCount < 2000; passCount++) {
      const { nextDelayMs } = await client.processPending();
      if ((await client.countPending()) === 0) return;
      this.trueMs += nextDelayMs;
    }
    assert.fail("measurements are still pending");
  }

  /** Without `client`, opens a new one, like a reloaded page. */
  async deliverValue(value: string, client?: Client): Promise<void> {
    client ??= await this.openClient();
    await client.record("m0", [value]);
    await this.drainClient(client);
  }

  listEpochs(): number[] {
    return this.reports.map((report) => report.readUInt32BE(9));
  }

  listShares(): Buffer[] {
    return this.reports.map((report) => report.subarray(43, 75));
  }

  listShareFlags(): boolean[] {
    return this.listShares().map((share) => share.some(Boolean));
  }

  /** Whether `report` is one of the metric `definition` with `values`. */
  isReportOf(report: Buffer, definition: MetricDefinition, values: string[]): boolean {
    const [metric, epoch] = [new Metric(definition), report.readUInt32BE(9)];
    const { secretKey } = this.deriveKeys(epoch)[0];
    const randomness = metric.buildOprfInputs(epoch, values).map((input) => {
      const { blind, blinded } = voprf.blind(input);
      return oprf.finalize(input, blind, oprf.blindEvaluate(secretKey, blinded));
    });
    return openReport(metric, report, values, randomness);
  }

  readState(): Promise<string | undefined> {
    return Promise.resolve(this.state);
  }

  updateState(transform: (state: string | undefined) => string): Promise<void> {
    const state = transform(this.state);
    if (state !== this.state && this.remainingWriteCount-- <= 0) throw new Error("disk is full");
    if (state !== this.state) this.writeSizes.push(state.length);
    this.state = state;
    return Promise.resolve();
  }

  async sendRequest(request: Request): Promise<Response> {
    this.requestCount += 1;
    if (this.unreachablePattern && request.url.includes(this.unreachablePattern))
      throw new Error("connection refused");
    const body = Buffer.from(await request.arrayBuffer());
    const lagMs = this.replicaLagsMs[Number(request.url.includes("randomness-2"))];
    const timeMs = this.trueMs - (request.url.endsWith("/v1/keys") ? lagMs : 0);
    const scheduleId = getScheduleId(Number(/epochs\/(\d+)/.exec(request.url)?.[1] ?? 0));
    const epoch = [this.schedule, ...this.namedSchedules][scheduleId].getEpoch(timeMs);
    const keys = this.deriveKeys(epoch);
    const buildDocument = (index: number) => ({
      current_epoch: epoch,
      public_keys: { [epoch]: bytesToHex(keys[index].publicKey) },
    });
    switch (new URL(request.url).pathname) {
      case "/v1/keys":
        return Response.json({
          unix_time_s: Math.floor(timeMs / 1000),
          ...(this.destructionDelayMs > 0 && {
            oldest_key_epoch: this.schedule.getEpoch(timeMs - this.destructionDelayMs),
          }),
          named_schedules: this.namedSchedules.map((named) => ({
            current_epoch: named.getEpoch(timeMs),
          })),
          ...buildDocument(1),
        });
      case "/v1/config":
        return Response.json({
          metrics: this.registeredMetrics.map(({ name, mode, aggregate, attributes }) => ({
            name,
            mode,
            aggregate,
            threshold: 50,
            attributes: aggregate ? attributes : [{ name: "locale", max_bytes: 8 }],
          })),
          ...buildDocument(2),
          epoch_origin: this.schedule.originS,
          epoch_length_s: this.schedule.lengthS,
        });
      case "/v1/reports":
        return this.receiveReport(body);
      case `/v1/epochs/${epoch}/evaluate`: {
        const blinded = Array.from({ length: body.length / 32 }, (_, index) =>
          body.subarray(32 * index, 32 * index + 32),
        );
        this.evaluationSizes.push(blinded.length - 1);
        const { evaluated } = voprf.blindEvaluateBatch(
          keys[0].secretKey,
          keys[0].publicKey,
          blinded,
        );
        return new Response(Buffer.concat(evaluated), {
          status: this.evaluationStatuses.shift(),
        });
      }
      default:
        return new Response(null, { status: 410 });
    }
  }

  private async sendAndSuspend(request: Request): Promise<Response> {
    const response = await this.sendRequest(request);
    this.trueMs += this.suspensionMs;
    this.suspensionMs = 0;
    return response;
  }

  protected deriveKeys(epoch: number) {
    return this.keySeeds.map((seed) => deriveKeyPair(`${seed} ${epoch}`));
  }

  private receiveReport(report: Buffer): Response {
    const epoch = report.readUInt32BE(9);
    const isClosed = this.schedule.getCloseMs(epoch) <= this.trueMs;
    const status = this.reportStatuses.shift() ?? (isClosed ? 410 : 204);
    this.attempts.push({ timeMs: this.trueMs, report });
    if ([0, 204].includes(status) && !this.reports.some((saved) => saved.equals(report)))
      this.reports.push(report);
    if (status === 0) throw new Error("connection reset");
    if (status === 204) return new Response(null, { status });
    const types: Record<number, string> = {
      400: "malformed-report",
      410: "epoch-closed",
      422: "unknown-metric",
    };
    const headers = new Headers(status === 503 ? { "retry-after": "20" } : {});
    return buildProblem(status, types[status], headers, epoch);
  }
}

export function buildProblem(
  status: number,
  name?: string,
  headers?: HeadersInit,
  epoch?: number,
): Response {
  const type = name === undefined ? "about:blank" : `urn:asterism:problem:${name}`;
  return Response.json({ type, status, epoch }, { status, headers });
}

/** Yields every truncation of `bytes`, and a copy with one flipped bit for each index. */
export function* generateMutations(bytes: Buffer): Generator<Buffer<ArrayBuffer>> {
  for (let index = 0; index < bytes.length; index++) {
    const copy = Buffer.from(bytes);
    copy[index] ^= 1 << (index % 8);
    yield copy;
    yield copy.subarray(0, index);
  }
}

function deriveKeyPair(info: string) {
  const keyPair = keyPairs.get(info) ?? voprf.deriveKeyPair(new Uint8Array(32), Buffer.from(info));
  keyPairs.set(info, keyPair);
  return keyPair;
}

/** Three mixing relays in front of `Mock`. They open the envelopes, as the collector would. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Client, ClientOptions } from "../../src/index.js";
import { encodeInteger, hashParts } from "../../src/protocol/encoding.js";
import { Metric } from "../../src/protocol/metric.js";
import { getScheduleId } from "../../src/protocol/schedule.js";
import { createCipherSuite } from "../../src/protocol/upload.js";
import { buildProblem, Mock } from "./mock.js";

const SIGNING_SEED = new Uint8Array(32).fill(1);
const FIXED_CONTENT_BYTES = 98;
const suite = createCipherSuite();
const deriveEnvelopeKeys = (seed: number) => suite.DeriveKeyPair(encodeInteger(seed, 32), true);

export const RELAY_URLS = [1, 2, 3].map((number) => `https://relay-${number}.invalid`);

export class MockRelays extends Mock {
  /** Results for the next uploads. 0 saves and loses the response. */
  uploadResults: (number | Response)[] = [];
  /** Requests whose URL contains this get no response. */
  frozenPattern?: string;
  /** Replaces the signed configuration at the relays whose URL contains the key. */
  documents: Record<string, Uint8Array> = {};
  forwardsEvaluations = false;
  retiredMetricIds: string[] = [];
  /** The first response of a session has only the summary of the metric list. */
  hasLongList = false;
  /** Replaces the signed configuration in the response to the next request for the list. */
  nextListDocument?: Uint8Array;
  envelopeSeed = 0;
  readonly urls: string[] = [];
  readonly uploads: {
    url: string;
    timeMs: number;
    epoch: number;
    isRepeat: boolean;
    ageS: string | null;
    envelopes: Buffer;
  }[] = [];

  override openClient(overrides: Partial<ClientOptions> = {}): Promise<Client> {
    return super.openClient({
      collectorUrls: undefined,
      // With several relays, a slow test machine would cause hedged requests.
      relayUrls: RELAY_URLS.slice(0, 1),
      verificationKey: bytesToHex(ed25519.getPublicKey(SIGNING_SEED)),
      ...overrides,
    });
  }

  override async sendRequest(request: Request): Promise<Response> {
    this.urls.push(request.url);
    if (this.frozenPattern && request.url.includes(this.frozenPattern))
      return waitForAbort(request);
    if (this.unreachablePattern && request.url.includes(this.unreachablePattern))
      return super.sendRequest(request);
    if (request.url.includes("/v1/uploads")) return this.receiveUpload(request);
    if (!request.url.includes("/v1/configuration?version=3")) return super.sendRequest(request);
    const isListRequest = request.url.endsWith("&metric_list=full");
    let document = Object.entries(this.documents).find(([key]) => request.url.includes(key))?.[1];
    if (isListRequest && this.nextListDocument)
      [document, this.nextListDocument] = [this.nextListDocument, undefined];
    document ??= await this.signConfiguration();
    const listOffset = 2 + 64 * document[1] + FIXED_CONTENT_BYTES;
    const [head, list] = [document.subarray(0, listOffset), document.subarray(listOffset)];
    const hasSummary = this.hasLongList && !isListRequest;
    const flags = Number(this.forwardsEvaluations) + 2 * Number(hasSummary);
    const namedHeads = await Promise.all(
      this.namedSchedules.map((schedule) => this.signConfiguration(SIGNING_SEED, schedule)),
    );
    const heads = prefixLength(Buffer.concat([head, ...namedHeads].map(prefixLength)));
    const tail = hasSummary ? summarizeList(list) : list;
    return new Response(Buffer.concat([Uint8Array.of(3, flags), heads, tail]));
  }

  async signConfiguration(seed = SIGNING_SEED, schedule = this.schedule): Promise<Buffer> {
    const { trueMs } = this;
    const epoch = schedule.getEpoch(trueMs);
    const content = Buffer.concat([
      ...[schedule.originS, schedule.lengthS, schedule.gracePeriodS].map((s) =>
        encodeInteger(s, 8),
      ),
      encodeInteger(epoch, 4),
      encodeInteger(schedule.getSlot(epoch, trueMs), 2),
      encodeInteger(1, 4),
      this.deriveKeys(epoch)[2].publicKey,
      await suite.SerializePublicKey(
        (await deriveEnvelopeKeys(epoch + this.envelopeSeed)).publicKey,
      ),
      ...this.registeredMetrics
        .map((metric) => new Metric(metric).id)
        .sort()
        .filter((id) => !this.retiredMetricIds.includes(id))
        .map(hexToBytes),
      new Uint8Array(this.retiredMetricIds.length > 0 ? 8 : 0),
      ...this.retiredMetricIds.toSorted().map(hexToBytes),
    ]).subarray(0, schedule.id === 0 ? undefined : FIXED_CONTENT_BYTES);
    const summary = summarizeList(content.subarray(FIXED_CONTENT_BYTES));
    const signatures = [
      [Buffer.from("asterism-v1 configuration"), content],
      [Buffer.from("asterism-v2 configuration"), content.subarray(0, FIXED_CONTENT_BYTES), summary],
    ]
      .slice(0, this.hasLongList ? 2 : 1)
      .map((parts) => ed25519.sign(Buffer.concat(parts), seed));
    return Buffer.concat([Uint8Array.of(1, signatures.length), ...signatures, content]);
  }

  private async receiveUpload(request: Request): Promise<Response> {
    const body = Buffer.from(await request.arrayBuffer());
    assert.equal(body[0], 2);
    const [epoch, envelopes] = [body.readUInt32BE(2), body.subarray(6)];
    this.uploads.push({
      url: request.url.split("?")[0],
      ageS: new URL(request.url).searchParams.get("age_s"),
      timeMs: this.trueMs,
      epoch,
      isRepeat: body[1] === 1,
      envelopes,
    });
    const schedules = [this.schedule, ...this.namedSchedules];
    const isClosing = schedules[getScheduleId(epoch)].getCloseMs(epoch) - 1_800_000 <= this.trueMs;
    const result = isClosing ? 410 : (this.uploadResults.shift() ?? 200);
    if (result instanceof Response) return result;
    if (result > 200)
      return buildProblem(
        result,
        { 410: "epoch-closed", 425: "epoch-not-started" }[result] ?? "upload-refused",
      );
    const { privateKey } = await deriveEnvelopeKeys(epoch + this.envelopeSeed);
    const reports = await openUpload(body, privateKey);
    for (const report of reports.filter(({ length }) => length > 0)) {
      const [reportEpoch, startMs] = [
        report.readUInt32BE(9),
        schedules[getScheduleId(epoch)].getStartMs(epoch),
      ];
      assert.equal(reportEpoch, schedules[getScheduleId(reportEpoch)].getEpoch(startMs));
      if (!this.reports.some((saved) => saved.equals(report))) this.reports.push(report);
    }
    if (result === 0) throw new Error("connection reset");
    return new Response(Buffer.from(hashParts(body.subarray(2, 6), envelopes)));
  }
}

function prefixLength(bytes: Uint8Array): Buffer {
  return Buffer.concat([encodeInteger(bytes.length, 2), bytes]);
}

function summarizeList(list: Uint8Array): Buffer {
  const ids = bytesToHex(list).match(/.{16}/g) ?? [];
  const separatorIndex = ids.findIndex((id) => /^0+$/.test(id));
  const retiredCount = separatorIndex < 0 ? 0 : ids.length - separatorIndex - 1;
  return Buffer.concat([hashParts(list), encodeInteger(retiredCount, 4)]);
}

/** Returns the report of each envelope, which is empty for padding. */
export function openUpload(
  body: Buffer,
  privateKey: Parameters<typeof suite.Open>[0],
): Promise<Buffer[]> {
  const [envelopes, prefixBytes] = [[] as Uint8Array[], 2];
  for (let offset = 8; offset < body.length;) {
    const sizeBytes = body.readUInt16BE(offset - prefixBytes);
    envelopes.push(Uint8Array.from(body.subarray(offset, offset + sizeBytes)));
    offset += sizeBytes + prefixBytes;
  }
  const info = Buffer.concat([Buffer.from("asterism-v1 envelope"), body.subarray(2, 6)]);
  return Promise.all(
    envelopes.map(async (envelope) => {
      const plaintext = Buffer.from(
        await suite.Open(privateKey, envelope.slice(0, 32), envelope.slice(32), { info }),
      );
      const endOffset = 2 + plaintext.readUInt16BE(0);
      assert.ok(!plaintext.subarray(endOffset).some(Boolean));
      return plaintext.subarray(2, endOffset);
    }),
  );
}

async function waitForAbort(request: Request): Promise<never> {
  await once(request.signal, "abort");
  throw new Error(`request to ${request.url} was aborted`);
}

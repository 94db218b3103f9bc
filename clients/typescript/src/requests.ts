/** One request to one server, with verification of its response. */

import { hexToBytes } from "@noble/hashes/utils.js";
import { ClientError, convertError, StatusError } from "./errors.js";
import { BlindedBatch, formatEvaluationPath } from "./protocol/oprf.js";
import type { EpochKey } from "./state-data.js";
import {
  buildRequest,
  parseRetryAfterMs,
  readBody,
  type Service,
  type Transport,
} from "./transport.js";

export const Status = {
  ok: 200,
  accepted: 204,
  gone: 410,
} as const;
const MAX_DETAIL_CHARACTERS = 300;
/** Twice the timeout. After a longer wait, the application was probably suspended, or the clock was set. */
const MAX_RESPONSE_AGE_MS = 60_000;

export type JsonObject = Record<string, unknown>;

export interface Exchange<T> {
  path: string;
  /** Absent for a GET. */
  body?: Uint8Array | Promise<Uint8Array>;
  /** Default: 200. */
  expectedStatus?: number;
  decodeBody: (body: Uint8Array) => T | Promise<T>;
}

export async function sendExchange<T>(
  transport: Transport,
  service: Service,
  baseUrl: string,
  { path, body, expectedStatus = Status.ok, decodeBody }: Exchange<T>,
  signal?: AbortSignal,
): Promise<T> {
  const url = baseUrl.replace(/\/+$/, "") + path;
  try {
    const request = buildRequest(url, body instanceof Promise ? await body : body, signal);
    const response = await transport.sendRequest(request, service);
    const content = await readBody(response);
    if (response.status === expectedStatus) return await decodeBody(content);
    const { detail, type, epoch } = parseProblem(content);
    throw new StatusError(
      `${url} answered ${response.status}: ${detail ?? "no problem document"}`,
      response.status,
      parseRetryAfterMs(response),
      detail,
      type,
      epoch,
    );
  } catch (error) {
    throw convertError("transport", `request to ${url} failed`, error);
  }
}

/** For a request that starts now, and whose response states the current time or epoch. */
export function limitResponseAge<T>(exchange: Exchange<T>, readUnixMs: () => number): Exchange<T> {
  const startMs = readUnixMs();
  const decodeBody = (body: Uint8Array) => {
    checkResponseAge(startMs, readUnixMs());
    return exchange.decodeBody(body);
  };
  return { ...exchange, decodeBody };
}

export function checkResponseAge(startMs: number, nowMs: number): void {
  const ageMs = Math.abs(nowMs - startMs);
  if (ageMs <= MAX_RESPONSE_AGE_MS) return;
  throw new ClientError(
    "transport",
    `the local clock moved by ${ageMs} ms during the request, expected at most ${MAX_RESPONSE_AGE_MS}`,
  );
}

/** Returns the exchange with the randomness service that yields the OPRF output of each input. */
export function buildEvaluation(
  key: EpochKey,
  inputs: Uint8Array[],
  batch = BlindedBatch.create(inputs),
): Exchange<Uint8Array[]> {
  return {
    path: formatEvaluationPath(key.epoch),
    body: batch.then(({ request }) => request),
    decodeBody: async (body) => (await batch).finalize(hexToBytes(key.publicKey), body),
  };
}

/**
 * Returns a function that builds each attempt of an evaluation. The client's own computation must not
 * look like a slow server, because a hedge shows its address to a replica. So the first batch is
 * blinded here, and a hedge is sent only if the response that is being verified turns out invalid.
 */
export async function prepareEvaluation(
  key: EpochKey,
  inputs: Uint8Array[],
): Promise<() => Exchange<Uint8Array[]>> {
  let firstBatch: BlindedBatch | undefined = await BlindedBatch.create(inputs);
  let verificationFailure: Promise<unknown> = Promise.resolve();
  const createBatch = async () => {
    await verificationFailure;
    const batch = await BlindedBatch.create(inputs);
    await verificationFailure;
    return batch;
  };
  return () => {
    const batch = firstBatch ? Promise.resolve(firstBatch) : createBatch();
    firstBatch = undefined;
    const exchange = buildEvaluation(key, inputs, batch);
    const decodeBody = (body: Uint8Array) => {
      const outputs = Promise.resolve(exchange.decodeBody(body));
      verificationFailure = new Promise((resolve) => void outputs.catch(resolve));
      return outputs;
    };
    return { ...exchange, decodeBody };
  };
}

/** Returns a randomness replica's epoch, that of its oldest key, and its time if it tells it. */
export function decodeKeysDocument(body: Uint8Array): {
  epoch: number;
  /** The current epochs of the named schedules. */
  namedEpochs: number[];
  oldestKeyEpoch: number;
  timeMs?: number;
} {
  const {
    current_epoch: epoch,
    oldest_key_epoch: oldest,
    unix_time_s: timeS,
    named_schedules: named,
  } = parseDocument(body);
  if (typeof epoch !== "number") throw new Error("current_epoch is not a number");
  return {
    epoch,
    namedEpochs: Array.isArray(named)
      ? named.map((keys) => Number(convertToObject(keys).current_epoch))
      : [],
    oldestKeyEpoch: typeof oldest === "number" ? oldest : epoch,
    timeMs: typeof timeS === "number" ? timeS * 1000 : undefined,
  };
}

export function parseDocument(body: Uint8Array): JsonObject {
  return convertToObject(JSON.parse(new TextDecoder().decode(body)));
}

export function convertToObject(value: unknown): JsonObject {
  return typeof value === "object" && value !== null ? (value as JsonObject) : {};
}

function parseProblem(body: Uint8Array): { detail?: string; type?: string; epoch?: unknown } {
  const cleanText = (text: unknown) =>
    typeof text === "string"
      ? text.slice(0, MAX_DETAIL_CHARACTERS).replace(/\p{Control}/gu, "")
      : undefined;
  try {
    const { detail, type, epoch } = parseDocument(body);
    return { detail: cleanText(detail), type: cleanText(type), epoch };
  } catch {
    // A proxy's error page is not JSON.
    return {};
  }
}

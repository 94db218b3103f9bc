/** The configuration that the cluster signs and a relay serves, as docs/protocol.md specifies it. */

import { ed25519 } from "@noble/curves/ed25519.js";
import {
  bytesToHex,
  concatBytes,
  createView,
  hexToBytes,
  utf8ToBytes,
} from "@noble/hashes/utils.js";
import { ClientError } from "../errors.js";
import { encodeInteger, hashParts } from "./encoding.js";
import type { ScheduleDefinition } from "./schedule.js";

const VERSION = 1;
const RESPONSE_VERSION = 3;
const FORWARDING_FLAG = 1;
const SUMMARY_FLAG = 2;
const SUMMARY_BYTES = 36;
const MAX_SIGNATURE_COUNT = 4;
const SIGNATURE_BYTES = 64;
const FIXED_CONTENT_BYTES = 98;
const METRIC_ID_BYTES = 8;
/** Precedes the retired IDs, if there are any. */
const ID_SEPARATOR = "00".repeat(METRIC_ID_BYTES);

/** Byte strings are hexadecimal. */
export interface Configuration {
  schedule: Required<ScheduleDefinition>;
  epoch: number;
  slot: number;
  randomnessKey: string;
  envelopeKey: string;
  listVersion: ListVersion;
  /** Absent if the response has only the summary of the metric list. */
  listed?: ListedIds;
  /** The last of the client's keys that has signed it. */
  verificationKey: string;
}

export interface ListedIds {
  metricIds: Set<string>;
  retiredMetricIds: Set<string>;
}

/** Identifies a metric list, and orders the lists of one epoch. */
export interface ListVersion {
  /** Stands for the cluster and the epoch. */
  envelopeKey: string;
  revision: number;
  digest: string;
  retiredCount: number;
}

export interface ConfigurationResponse {
  forwardsEvaluations: boolean;
  /** One per schedule, starting with that of the default schedule. It is not empty. */
  documents: Uint8Array[];
  /** Replaces the metric list, which otherwise ends the first document. */
  summary?: Uint8Array;
}

/** Splits a relay's response to a request with `version=3`. */
export function parseConfigurationResponse(body: Uint8Array): ConfigurationResponse {
  const [version, flags] = body;
  const error = new ClientError(
    "signature",
    `response of ${body.length} bytes is not a configuration response of version ${RESPONSE_VERSION}`,
  );
  const splitField = (bytes: Uint8Array) => {
    const endOffset = 2 + bytes[0] * 256 + bytes[1];
    if (!(endOffset <= bytes.length)) throw error;
    return [bytes.subarray(2, endOffset), bytes.subarray(endOffset)];
  };
  const [heads, tail] = splitField(body.subarray(2));
  const summary = flags & SUMMARY_FLAG ? tail : undefined;
  if (version !== RESPONSE_VERSION || (summary && summary.length !== SUMMARY_BYTES)) throw error;
  const documents = [];
  for (let head, rest = heads; rest.length > 0 || documents.length === 0;) {
    [head, rest] = splitField(rest);
    documents.push(summary || documents.length > 0 ? head : concatBytes(head, tail));
  }
  return { forwardsEvaluations: (flags & FORWARDING_FLAG) !== 0, documents, summary };
}

/**
 * Returns the content of `document` if one of `verificationKeys` has signed it. With `summary`, the
 * document has no metric list.
 */
export function verifyConfiguration(
  document: Uint8Array,
  verificationKeys: string[],
  summary?: Uint8Array,
): Configuration {
  const [version, signatureCount] = document;
  const content = document.subarray(2 + signatureCount * SIGNATURE_BYTES);
  const metricIdBytes = content.subarray(FIXED_CONTENT_BYTES);
  if (
    version !== VERSION ||
    signatureCount > MAX_SIGNATURE_COUNT ||
    content.length < FIXED_CONTENT_BYTES ||
    metricIdBytes.length % METRIC_ID_BYTES !== 0
  ) {
    throw new ClientError(
      "signature",
      `response of ${document.length} bytes is not a signed configuration of version ${VERSION}`,
    );
  }
  const message = summary
    ? concatBytes(utf8ToBytes("asterism-v2 configuration"), content, summary)
    : concatBytes(utf8ToBytes("asterism-v1 configuration"), content);
  const signatures = splitBytes(document.subarray(2, -content.length), SIGNATURE_BYTES);
  const hasSigned = (key: string) =>
    signatures.some((signature) =>
      ed25519.verify(signature, message, hexToBytes(key), { zip215: false }),
    );
  const verificationKey = [...verificationKeys].reverse().find(hasSigned);
  if (verificationKey === undefined)
    throw new ClientError(
      "signature",
      "the configuration has no signature by a valid verification key",
    );
  const view = createView(content);
  const [originS, lengthS, gracePeriodS] = [0, 8, 16].map((offset) =>
    Number(view.getBigUint64(offset)),
  );
  const ids = splitBytes(metricIdBytes, METRIC_ID_BYTES).map(bytesToHex);
  const activeCount = [...ids, ID_SEPARATOR].indexOf(ID_SEPARATOR);
  const listed = {
    metricIds: new Set(ids.slice(0, activeCount)),
    retiredMetricIds: new Set(ids.slice(activeCount + 1)),
  };
  const listSummary =
    summary ??
    concatBytes(hashParts(metricIdBytes), encodeInteger(listed.retiredMetricIds.size, 4));
  const envelopeKey = bytesToHex(content.subarray(66, FIXED_CONTENT_BYTES));
  return {
    schedule: { originS, lengthS, gracePeriodS },
    epoch: view.getUint32(24),
    slot: view.getUint16(28),
    randomnessKey: bytesToHex(content.subarray(34, 66)),
    envelopeKey,
    listVersion: {
      envelopeKey,
      revision: view.getUint32(30),
      digest: bytesToHex(listSummary.subarray(0, 32)),
      retiredCount: createView(listSummary).getUint32(32),
    },
    listed: summary ? undefined : listed,
    verificationKey,
  };
}

export function validateVerificationKey(name: string, hex: string | undefined): string {
  try {
    const point = ed25519.Point.fromHex(hex ?? "");
    if (!point.isSmallOrder()) return point.toHex();
  } catch {
    // Reported below.
  }
  throw new ClientError(
    "config",
    `${name} is invalid, expected an Ed25519 public key as 64 hexadecimal digits`,
  );
}

function splitBytes(bytes: Uint8Array, partBytes: number): Uint8Array[] {
  return Array.from({ length: bytes.length / partBytes }, (_, index) =>
    bytes.subarray(index * partBytes, (index + 1) * partBytes),
  );
}

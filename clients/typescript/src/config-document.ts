/** The JSON document that `asterism client-config` prints. */

import type { ClientOptions } from "./config.js";
import { convertError } from "./errors.js";
import type { MetricDefinition } from "./protocol/metric.js";
import { convertToObject } from "./requests.js";

/**
 * Converts the output of `asterism client-config`, as text or parsed, to options for `Client.open`,
 * which validates them. `fetch` takes no CAs, so `root_certificates` is left out.
 */
export function parseClientConfig(document: string | object): Omit<ClientOptions, "store"> {
  try {
    const value: unknown = typeof document === "string" ? JSON.parse(document.trim()) : document;
    const { epochs, ...options } = convertToObject(convertKeysToCamelCase(value));
    delete options.rootCertificates;
    return { schedule: epochs, ...options } as Omit<ClientOptions, "store">;
  } catch (error) {
    throw convertError("config", "the client configuration is not JSON", error);
  }
}

/** Converts metric definitions in that JSON form: an array, or an object whose `metrics` is one. */
export function parseMetrics(document: string | object): readonly MetricDefinition[] {
  const isArray = typeof document === "string" ? /^\s*\[/.test(document) : Array.isArray(document);
  if (!isArray) return parseClientConfig(document).metrics;
  return parseMetrics(
    typeof document === "string" ? `{"metrics":${document.trim()}}` : { metrics: document },
  );
}

export function convertKeysToCamelCase(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(convertKeysToCamelCase);
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(
    Object.entries(value).map(([key, member]) => [
      key.replace(/_([a-z])/g, (_, letter: string) => letter.toUpperCase()),
      convertKeysToCamelCase(member),
    ]),
  );
}

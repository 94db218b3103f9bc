// Requests to the operator API, and the token that authorizes them.

const TOKEN_KEY = "asterism.token";

/** @typedef {Record<string, string | number | boolean | string[] | null | undefined>} QueryParameters */

/** A response with an error status. */
export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {{detail?: string, health?: import("./types.js").Health}} [problem]
   */
  constructor(status, problem) {
    super(problem?.detail?.replace(/\.$/, "") ?? `HTTP status ${status}`);
    this.status = status;
    this.health = problem?.health;
  }
}

/** @param {string} [expected] By default, any token. */
export function hasToken(expected) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  return token !== null && token === (expected ?? token);
}

/** @param {string | null} token */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * Repeats the name for each element of an array, and omits empty scalars.
 * @param {QueryParameters} parameters
 */
export function encodeParameters(parameters) {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) {
    if (Array.isArray(value)) value.forEach((element) => query.append(name, element));
    else if ((value ?? "") !== "") query.append(name, String(value));
  }
  return query.toString();
}

/**
 * @param {string} path Relative to `v1/`, so that a reverse proxy may add a path prefix.
 * @param {QueryParameters} parameters
 * @param {AbortSignal} [signal]
 */
export async function sendRequest(path, parameters, signal) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const url = `v1/${path}?${encodeParameters(parameters)}`;
  const response = await fetch(url, { headers, signal }).catch((cause) => {
    signal?.throwIfAborted();
    throw new Error("the node is not reachable", { cause });
  });
  if (response.ok) return response;
  // A proxy's error page is not JSON.
  throw new ApiError(response.status, await response.json().catch(() => undefined));
}

/**
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {QueryParameters} parameters
 * @returns {Promise<T>}
 */
export async function fetchDocument(path, signal, parameters = {}) {
  const body = await (await sendRequest(path, parameters, signal)).json();
  signal.throwIfAborted();
  return body;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

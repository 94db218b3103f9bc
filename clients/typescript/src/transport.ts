/** The client's access to the network. */

import { ClientError, ConnectError } from "./errors.js";

export const REQUEST_TIMEOUT_MS = 30_000;
const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;
/** The constructor of `Response` refuses a higher one. */
const MAX_STATUS = 599;
const NULL_BODY_STATUSES = [204, 205, 304];
export const MAX_RESPONSE_BYTES = 16 << 20;

/** Sends requests. It must enforce a timeout, and add nothing that links two requests. */
export interface Transport {
  /** Resolves for any status. A relay's own failure must reject, because a relay can forge a refusal. */
  sendRequest(request: Request, service: Service): Promise<Response>;
}

/** Only a collector must not learn the client's address. A `relay` is a mixing relay. */
export type Service = "collector" | "randomness" | "relay";

/** Direct requests, without cookies, referrer, cache or redirects. */
export class FetchTransport implements Transport {
  async sendRequest(request: Request, service: Service = "collector"): Promise<Response> {
    // A shared connection links reports at a collector. Node honors this header, and browsers ignore it.
    if (service === "collector" && request.headers.get("content-type") !== "message/ohttp-req")
      request.headers.set("connection", "close");
    // `AbortSignal.any` would let Node 20 collect the timeout before it fires.
    const controller = new AbortController();
    for (const signal of [request.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)])
      signal.addEventListener("abort", () => controller.abort(signal.reason));
    request.signal.throwIfAborted();
    // This type is the default of HTTP, and naming it would cost a CORS preflight.
    if (request.headers.get("content-type") === "application/octet-stream")
      request.headers.delete("content-type");
    const response = await fetch(request, {
      credentials: "omit",
      referrerPolicy: "no-referrer",
      // A cached response could carry an identifier in its ETag. Responses to POST are not cached,
      // and "no-store" would make browsers repeat their preflight for each request.
      cache: request.method === "POST" ? "default" : "no-store",
      redirect: "error",
      signal: controller.signal,
    }).catch((error: unknown) => {
      const cause = (error as { cause?: SystemError } | undefined)?.cause;
      if (!cause || !isConnectFailure(cause)) throw error;
      throw new ConnectError(`request to ${request.url} failed: cannot connect: ${cause.code}`);
    });
    if (
      !response.body ||
      response.status > MAX_STATUS ||
      NULL_BODY_STATUSES.includes(response.status)
    )
      return response;
    // After a garbage collection, the `fetch` of Node 20 no longer passes an abort on to the body.
    const body = response.body.pipeThrough(new TransformStream(), { signal: controller.signal });
    // The constructor refuses some values of `statusText` that `fetch` returns.
    return new Response(body, { status: response.status, headers: response.headers });
  }
}

/** The cause of a failed `fetch` in Node. Browsers disclose none. */
interface SystemError {
  code?: string;
  syscall?: string;
  /** One for each address of the host. */
  errors?: SystemError[];
}

function isConnectFailure({ code, syscall, errors }: SystemError): boolean {
  if (errors) return errors.every(isConnectFailure);
  return syscall === "getaddrinfo" || syscall === "connect" || code === "UND_ERR_CONNECT_TIMEOUT";
}

/** Returns a POST of binary `body`, or without it a GET. */
export function buildRequest(url: string, body?: Uint8Array, signal?: AbortSignal): Request {
  const headers = { "content-type": "application/octet-stream" };
  return new Request(url, { signal, ...(body && { method: "POST", headers, body: body.slice() }) });
}

export async function readBody(response: Response): Promise<Uint8Array<ArrayBuffer>> {
  let sizeBytes = 0;
  const limiter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, controller) {
      sizeBytes += chunk.length;
      if (sizeBytes > MAX_RESPONSE_BYTES)
        throw new Error(`response is larger than ${MAX_RESPONSE_BYTES} bytes`);
      controller.enqueue(chunk);
    },
  });
  return new Uint8Array(await new Response(response.body?.pipeThrough(limiter)).arrayBuffer());
}

/** `Retry-After` has seconds or an HTTP date. Returns 0 if it is absent or invalid. */
export function parseRetryAfterMs({ headers }: Response): number {
  const value = headers.get("retry-after") ?? "";
  const delayMs = /^\d+$/.test(value)
    ? Number(value) * 1000
    : Date.parse(value) - (Date.parse(headers.get("date") ?? "") || Date.now());
  return delayMs > 0 ? delayMs : 0;
}

export function validateUrl(name: string, url: string): string {
  if (/^https?:\/\//i.test(url) && URL.canParse(url)) return url;
  throw new ClientError(
    "config",
    `${name} has ${JSON.stringify(url)}, expected an absolute http or https URL`,
  );
}

/** Without TLS, the cluster can decrypt what an observer records beside the client's address. */
export function validateRelayUrl(name: string, url: string): string {
  const { protocol, hostname } = new URL(validateUrl(name, url));
  if (protocol === "https:" || LOOPBACK_HOST.test(hostname)) return url;
  throw new ClientError(
    "config",
    `${name} has ${JSON.stringify(url)}, expected an https URL, or http on loopback`,
  );
}

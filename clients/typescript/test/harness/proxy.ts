/** A TCP proxy that shows the traffic between a client and a real server. */

import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";
import type { TestContext } from "node:test";

const STATUS_LINE = /^HTTP\/1\.1 .*\r\n/;

export interface Traffic {
  connectionCount: number;
  /** In both directions. */
  byteCount: number;
  preflightCount: number;
}

export function createTraffic(): Traffic {
  return { connectionCount: 0, byteCount: 0, preflightCount: 0 };
}

/**
 * Returns the URL of a proxy for each of `targetUrls`. They add what they forward to `traffic`.
 *
 * Node's `fetch` closes a connection after 4 idle seconds, unless a response names another timeout.
 * The proxies add one to plaintext responses, so that a slow machine causes no further connection.
 */
export function startProxies(
  context: TestContext,
  targetUrls: string[],
  traffic: Traffic,
): Promise<string[]> {
  return Promise.all(targetUrls.map((url) => startProxy(context, url, traffic)));
}

async function startProxy(
  context: TestContext,
  targetUrl: string,
  traffic: Traffic,
): Promise<string> {
  const { protocol, hostname, port } = new URL(targetUrl);
  const sockets = new Set<Socket>();
  const server = createServer((client) => {
    traffic.connectionCount += 1;
    const upstream = connect(Number(port), hostname);
    for (const [source, destination] of [
      [client, upstream],
      [upstream, client],
    ]) {
      sockets.add(source.on("error", () => destination.destroy()));
      source.on("end", () => destination.end());
      source.on("data", (chunk: Buffer) => {
        traffic.byteCount += chunk.length;
        const text = chunk.toString("latin1");
        if (text.startsWith("OPTIONS ")) traffic.preflightCount += 1;
        destination.write(text.replace(STATUS_LINE, "$&keep-alive: timeout=100\r\n"), "latin1");
      });
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  return `${protocol}//127.0.0.1:${(server.address() as AddressInfo).port}`;
}

// A reverse proxy with TLS and a path prefix, which can delay requests.

import { once } from "node:events";
import { request as sendRequest } from "node:http";
import { createServer } from "node:https";

const PATH_PREFIX = "/tools/telemetry";

/**
 * Starts a proxy for the first node of `cluster`, until the end of the test. The proxy awaits its
 * `delayRequest(path)` before it forwards a request, and adds its `headers`.
 */
export async function startProxy(context, cluster) {
  const identity = await cluster.readFile("node-1/identity.pem");
  const proxy = { token: cluster.token, headers: {}, delayRequest: async () => {} };
  const server = createServer({ key: identity, cert: identity }, async (request, response) => {
    if (!request.url.startsWith(`${PATH_PREFIX}/`)) return response.writeHead(404).end();
    const path = request.url.slice(PATH_PREFIX.length);
    await proxy.delayRequest(path);
    const [method, headers] = [request.method, { ...request.headers, ...proxy.headers }];
    const upstream = sendRequest(cluster.url + path, { method, headers }, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode, answer.headers)),
    );
    upstream.on("error", () => response.writeHead(502).end("<h1>Bad Gateway</h1>"));
    request.pipe(upstream);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  proxy.url = `https://127.0.0.1:${server.address().port}${PATH_PREFIX}`;
  return proxy;
}

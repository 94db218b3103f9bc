/** Short sessions deliver while randomness replicas hang. */

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Transport } from "../src/index.js";
import { DAY_MS, Mock } from "./harness/mock.js";
import { MockRelays } from "./harness/mock-relays.js";

/** Requests to a replica that `isHanging` wait for the first report, for at most 25 s. */
class HangingTransport implements Transport {
  hasTimedOut = false;

  constructor(
    private readonly mock: Mock,
    private readonly isHanging: (host: string) => boolean,
  ) {}

  async sendRequest(request: Request): Promise<Response> {
    const [{ host }, deadlineMs] = [new URL(request.url), performance.now() + 25_000];
    const mustWait = host.startsWith("randomness") && this.isHanging(host);
    while (mustWait && this.mock.reports.length === 0 && !this.hasTimedOut) {
      await new Promise((resolve) => setTimeout(resolve, 50));
      this.hasTimedOut ||= performance.now() > deadlineMs;
    }
    return this.mock.sendRequest(request);
  }
}

test("one hanging replica does not delay a measurement without relays", async () => {
  const mock = new Mock();
  let firstHost: string | undefined;
  const transport = new HangingTransport(mock, (host) => host === (firstHost ??= host));
  await mock.deliverValue("es", await mock.openClient({ transport }));
  assert.deepEqual([transport.hasTimedOut, mock.listEpochs()], [false, [100]]);
});

for (const MockClass of [Mock, MockRelays]) {
  for (const [offlineMs, epoch] of [
    [3_600_000, 100],
    [6 * DAY_MS + 3_600_000, 101],
  ]) {
    test(`hanging replicas do not delay a sealed report: ${MockClass.name}, epoch ${epoch}`, async () => {
      const mock = Object.assign(new MockClass(), { reportStatuses: [503], uploadResults: [503] });
      const first = await mock.openClient();
      await first.record("m0", ["es"]);
      await first.processPending();
      assert.deepEqual(mock.listEpochs(), []);
      mock.trueMs += offlineMs;
      const transport = new HangingTransport(mock, () => true);
      await mock.deliverValue("de", await mock.openClient({ transport }));
      assert.deepEqual([transport.hasTimedOut, mock.listEpochs()], [false, [100, epoch]]);
    });
  }
}

/** The options of a client for an application's tests. */

import type { ClientOptions, Config } from "./config.js";
import type { MetricDefinition } from "./protocol/metric.js";
import type { StateStore } from "./stores/store.js";

/** The clock stands still, so no test crosses the end of an epoch. */
const TEST_TIME_MS = Date.UTC(2027, 0, 1);
/** The generator of Ed25519. No signature is ever verified. */
const UNUSED_VERIFICATION_KEY = `58${"66".repeat(31)}`;

export function createTestOptions(metrics: readonly MetricDefinition[]): ClientOptions {
  const names = new Set(metrics.flatMap(({ schedule }) => schedule ?? []));
  return {
    relayUrls: ["https://test.invalid"],
    verificationKey: UNUSED_VERIFICATION_KEY,
    randomnessUrls: ["https://test.invalid"],
    metrics,
    namedSchedules: [...names].map((name, index) => ({
      name,
      id: index + 1,
      originS: 0,
      lengthS: 86_400,
      gracePeriodS: 86_400,
    })),
    minimumThreshold: 0,
    store: new TestStore(),
    readUnixMs: () => TEST_TIME_MS,
  };
}

export function isTest({ store }: Config): boolean {
  return store instanceof TestStore;
}

class TestStore implements StateStore {
  private state?: string;

  readState(): Promise<string | undefined> {
    return Promise.resolve(this.state);
  }

  updateState(transform: (state: string | undefined) => string): Promise<void> {
    this.state = transform(this.state);
    return Promise.resolve();
  }
}

/**
 * The CPU time of a week of 194 single values in Chromium: seven starts, each of which records all of
 * them. `npm run measure` prints it. It is no part of `npm test`, because it depends on time.
 */

import { test } from "node:test";
import { chromium } from "playwright-core";
import { LAUNCH_OPTIONS, servePage } from "./harness/browser.js";
import { startCluster } from "./harness/cluster.js";
import { createTemporaryDirectory } from "./harness/processes.js";

const METRIC_COUNT = 194;

for (const attributeCount of [1, 3])
  for (const isSequential of [false, true])
    test(`${attributeCount} attributes, ${isSequential ? "each call awaited" : "calls in a burst"}`, async (context) => {
      const metrics = Array.from({ length: METRIC_COUNT }, (_, index) => ({
        name: `m${index}`,
        mode: "single_value" as const,
        attributes: Array.from({ length: attributeCount }, (_, index) => ({ name: `a${index}` })),
      }));
      const [cluster, buildUrl] = [
        await startCluster(context, { metrics }),
        await servePage(context),
      ];
      const profile = await chromium.launchPersistentContext(
        createTemporaryDirectory(),
        LAUNCH_OPTIONS,
      );
      context.after(() => profile.close());
      // The cluster stays in one window, which has only one session by default.
      const options = { ...cluster.relayOptions, maxSendDelayMs: 0 };
      const [processTimesMs, longTasksMs]: number[][] = [[], []];
      for (let dayIndex = 0; dayIndex < 7; dayIndex++) {
        const tab = await profile.newPage();
        await tab.goto(buildUrl({ ...options, metrics: metrics.slice(0, 1) }));
        const session = await profile.newCDPSession(tab);
        await session.send("Performance.enable");
        const readProcessMs = async () => {
          const { metrics } = await session.send("Performance.getMetrics");
          return 1000 * (metrics.find(({ name }) => name === "ProcessTime")?.value ?? NaN);
        };
        const startMs = await readProcessMs();
        const durationsMs = await tab.evaluate(
          async ({ options, metrics, isSequential }) => {
            const durationsMs: number[] = [];
            new PerformanceObserver((list) =>
              durationsMs.push(...list.getEntries().map(({ duration }) => duration)),
            ).observe({ type: "longtask" });
            const [client, calls] = [await openClient(options), [] as Promise<void>[]];
            for (const { name, attributes } of metrics) {
              calls.push(
                client.record(
                  name,
                  attributes.map(() => "value"),
                ),
              );
              if (isSequential) await calls.at(-1);
            }
            await Promise.all(calls);
            await client.flush();
            await new Promise((resolve) => setTimeout(resolve, 100));
            return durationsMs;
          },
          { options, metrics, isSequential },
        );
        processTimesMs.push(Math.round((await readProcessMs()) - startMs));
        longTasksMs.push(...durationsMs);
        await tab.close();
      }
      await cluster.waitForResults({ counted: 0, sealed: METRIC_COUNT, rows: {} });
      const totalMs = processTimesMs.reduce((sum, ms) => sum + ms);
      context.diagnostic(`renderer CPU: ${totalMs} ms (${processTimesMs.join(", ")})`);
      context.diagnostic(`tasks of 50 ms or more: [${longTasksMs.join(", ")}]`);
    });

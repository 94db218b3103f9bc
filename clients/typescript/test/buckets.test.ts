/** Numeric attributes. The Rust crates check the same vectors. */

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import vectors from "../../../crates/protocol/tests/data/bucket-vectors.json" with { type: "json" };
import { Client } from "../src/index.js";
import { Metric, type MetricDefinition } from "../src/protocol/metric.js";
import { FileStore } from "../src/stores/file.js";
import { startCluster } from "./harness/cluster.js";
import { createTemporaryDirectory } from "./harness/processes.js";

test("digests and bucket labels match the vectors", () => {
  for (const vector of vectors) {
    const metric = new Metric(vector.metric as MetricDefinition);
    assert.equal(bytesToHex(metric.digest), vector.digest);
    for (const [value, label] of Object.entries(vector.labels)) {
      if (!label) assert.throws(() => metric.encodeValues([value]), /not a decimal number/);
      else
        for (const form of [value, Number(value)])
          assert.deepEqual(metric.encodeValues([form]), [label]);
    }
    for (const value of [NaN, Infinity, null, true, [1]])
      assert.throws(() => metric.encodeValues([value]), /not a decimal number/);
  }
});

test("a number reveals the bucket that 49 clients of submit reported", async (context) => {
  const buckets = { scale: "exponential", min: 0, max: 100, step: 50 };
  const metrics = [{ name: "tabs", attributes: [{ name: "count", buckets }] }];
  const cluster = await startCluster(context, { metrics });
  const directory = createTemporaryDirectory();
  const rows = Array.from({ length: 49 }, (_, index) => `${index},42\n`);
  await writeFile(join(directory, "rows.csv"), ["client_id,count\n", ...rows]);
  await cluster.runOperatorCommand("submit", "--metric=tabs", join(directory, "rows.csv"));
  const store = new FileStore(join(directory, "profile"));
  const client = await Client.open({ ...cluster.relayOptions, store });
  await client.record("tabs", [62.5]);
  await client.flush(AbortSignal.timeout(45_000));
  await cluster.waitForResults({ counted: 50, sealed: 0, rows: { "[42,63)": [50, 50] } });
});

/** One store that is opened with the schedules of two clusters. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Schedule } from "../src/protocol/schedule.js";
import { Mock } from "./harness/mock.js";

test("a measurement reaches only the cluster for which it was recorded", async () => {
  const schedule = { lengthS: 14 * 86_400 };
  const [own, other] = [
    new Mock(),
    Object.assign(new Mock(), { schedule: new Schedule(schedule) }),
  ];
  await (await own.openClient()).record("m0", ["es"]);
  await other.drainClient(await other.openClient({ schedule, store: own }));
  await own.drainClient(await own.openClient());
  assert.deepEqual([own.reports.length, other.reports.length], [1, 0]);
});

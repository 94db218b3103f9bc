/** Clocks that are never set. An import of a Node module would break browser bundles. */

import type { ClockOrigin } from "./state-data.js";

const BOOT_ID_PATH = "/proc/sys/kernel/random/boot_id";

let boot: { id?: string } | undefined;

/** Unlike `performance.now()`, this clock runs during sleep. Returns `undefined` in a browser. */
export function readNodeUptimeMs(): number | undefined {
  try {
    return globalThis.process.getBuiltinModule("node:os").uptime() * 1000;
  } catch {
    return undefined;
  }
}

export function readClockOrigin(instanceId: number): ClockOrigin {
  const uptimeMs = readNodeUptimeMs();
  const bootId = uptimeMs === undefined ? undefined : (boot ??= { id: readBootId() }).id;
  return { originMs: Math.round(Date.now() - (uptimeMs ?? performance.now())), instanceId, bootId };
}

/** Only Linux has one. */
function readBootId(): string | undefined {
  try {
    return globalThis.process.getBuiltinModule("node:fs").readFileSync(BOOT_ID_PATH, "utf8").trim();
  } catch {
    return undefined;
  }
}

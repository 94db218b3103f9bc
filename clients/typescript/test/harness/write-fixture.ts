/** Prints a store with a delivered report, an unanswered upload and two recorded measurements. */

import { MockRelays } from "./mock-relays.js";

const mock = Object.assign(new MockRelays(), { uploadResults: [200, 0] });
const client = await mock.openClient({ maxSendDelayMs: undefined });
await mock.deliverValue("es", client);
await client.record("m0", ["de"]);
mock.trueMs += 3_600_000;
await client.processPending();
for (const value of ["es", "fr"]) await client.record("m0", [value]);
process.stdout.write(mock.state ?? "");

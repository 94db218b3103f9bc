/** Tabs, IndexedDB and cross-origin requests in Chromium. */

import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { readdir, readFile, stat, truncate, unlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { chromium, type Page } from "playwright-core";
import {
  countPending,
  LAUNCH_OPTIONS,
  servePage,
  startLoop,
  startServer,
} from "./harness/browser.js";
import { retryAssertion, startCluster } from "./harness/cluster.js";
import type { PageSettings } from "./harness/page.js";
import { createTemporaryDirectory, RELEASED_DATA_DIRECTORY } from "./harness/processes.js";

test("one profile in Chromium", async (context) => {
  const cluster = await startCluster(context);
  const buildUrl = await servePage(context);
  const browser = await chromium.launch(LAUNCH_OPTIONS);
  context.after(() => browser.close());
  const createProfile = async () => {
    const profile = await browser.newContext();
    return async (settings: Partial<PageSettings> = {}) => {
      const tab = await profile.newPage();
      await tab.goto(buildUrl({ ...cluster.clientOptions, ...settings }));
      return tab;
    };
  };

  await context.test("a tab that cannot deliver its metric does not block another", async () => {
    const openTab = await createProfile();
    const first = await openTab({
      metrics: [{ name: "unregistered", attributes: [{ name: "color" }] }],
    });
    await first.evaluate(async () => (await clientPromise).record("unregistered", ["dark"]));
    await startLoop(first);
    await first.waitForFunction(() => errorCodes.length > 0);
    assert.equal(await deliverValue(await openTab()), 1);
  });

  await context.test("a hung tab that holds the Web Lock does not block another", async () => {
    const openTab = await createProfile();
    const first = await openTab();
    await first.evaluate(
      () => void navigator.locks.request("asterism-sender:asterism", () => new Promise(() => null)),
    );
    assert.equal(await deliverValue(await openTab()), 1);
  });

  await context.test("an exhausted quota is named as the cause", async () => {
    const tab = await (await browser.newContext()).newPage();
    const url = buildUrl(cluster.clientOptions);
    const session = await tab.context().newCDPSession(tab);
    await session.send("Storage.overrideQuotaForOrigin", {
      origin: new URL(url).origin,
      quotaSize: 1,
    });
    await tab.goto(url);
    const message = await tab.evaluate("clientPromise.catch((error) => error.message)");
    assert.match(String(message), /^cannot update the client's state: QuotaExceededError/);
  });

  await context.test("a deletion during the first transaction blocks no open", async () => {
    const tab = await (await createProfile())();
    const outcome = await tab.evaluate(async () => {
      await clientPromise;
      indexedDB.deleteDatabase("asterism");
      const reading = store.readState().then(() => "resolved");
      indexedDB.deleteDatabase("asterism");
      return Promise.race([reading, new Promise((resolve) => setTimeout(resolve, 30_000))]);
    });
    assert.equal(outcome, "resolved");
  });

  await context.test("Cache API calls that never settle block no record", async () => {
    const tab = await (await createProfile())();
    const outcome = await tab.evaluate(`clientPromise.then((client) => {
      CacheStorage.prototype.has = Cache.prototype.put = () => new Promise(() => null);
      indexedDB.deleteDatabase("asterism");
      const recording = client.record("language", ["web", "de"]).then(() => client.countPending());
      return Promise.race([recording, new Promise((resolve) => setTimeout(resolve, 60_000))]);
    })`);
    assert.equal(outcome, 1);
  });

  await context.test("a tab whose Cache API hangs keeps the state of a new client", async () => {
    const openTab = await createProfile();
    const recordValues = (tab: Page, recordCount: number) =>
      tab.evaluate(async (recordCount) => {
        const client = await clientPromise;
        for (let index = 0; index < recordCount; index++)
          await client.record("language", ["web", "de"]);
        return [await client.countPending(), errorCodes];
      }, recordCount);
    const first = await openTab();
    await recordValues(first, 10);
    // The effects of clearing the site's data during a call of the Cache API.
    await first.evaluate(async () => {
      await caches.delete("asterism-store:asterism");
      await new Promise((resolve) => (indexedDB.deleteDatabase("asterism").onsuccess = resolve));
    });
    await first.evaluate(
      "void (CacheStorage.prototype.has = CacheStorage.prototype.open = () => new Promise(() => null))",
    );
    const second = await openTab();
    assert.deepEqual(await recordValues(second, 2), [2, []]);
    assert.deepEqual(await recordValues(first, 1), [3, []]);
    assert.equal(await deliverValue(second), 4);
  });

  await context.test("a rollback under an open page shows without the marker", async () => {
    const tab = await (await createProfile())();
    await countPending(tab);
    await tab.evaluate(`(async () => {
      const opening = indexedDB.open("asterism");
      await new Promise((resolve) => (opening.onsuccess = resolve));
      globalThis.database = opening.result;
      const objectStore = database.transaction("client").objectStore("client");
      globalThis.snapshot = [objectStore.getAllKeys(), objectStore.getAll()];
      await new Promise((resolve) => (objectStore.transaction.oncomplete = resolve));
    })()`);
    assert.equal(await deliverValue(tab), 1);
    await tab.evaluate(`(async () => {
      await caches.delete("asterism-store:asterism");
      const objectStore = database.transaction("client", "readwrite").objectStore("client");
      snapshot[0].result.forEach((key, index) => objectStore.put(snapshot[1].result[index], key));
      await new Promise((resolve) => (objectStore.transaction.oncomplete = resolve));
    })()`);
    const outcome = await tab.evaluate(async () => {
      const client = await clientPromise;
      await client.record("language", ["web", "es-MX"]);
      return [errorCodes, (await client.processPending()).acknowledgedCount];
    });
    assert.deepEqual(outcome, [["state_lost"], 0]);
  });

  await context.test("only the first record waits for a Cache API that hangs", async () => {
    const tab = await (await createProfile())();
    const outcome = await tab.evaluate(`clientPromise.then(async (client) => {
      CacheStorage.prototype.open = () => new Promise(() => null);
      await client.record("language", ["web", "de"]);
      const timeout = new Promise((resolve) => setTimeout(resolve, 30_000));
      globalThis.setTimeout = () => 0;
      return Promise.race([client.record("language", ["web", "es"]).then(() => "recorded"), timeout]);
    })`);
    assert.equal(outcome, "recorded");
  });

  await context.test("running tabs send a report once", async () => {
    const openTab = await createProfile();
    const tabs = await Promise.all([0, 1, 2].map(() => openTab({ maxSendDelayMs: 300 })));
    let requestCount = 0;
    tabs[0].context().on("request", (request) => {
      if (request.url().endsWith("/v1/reports")) requestCount += 1;
    });
    await Promise.all(tabs.map(startLoop));
    await tabs[0].evaluate(async () => (await clientPromise).record("language", ["web", "de"]));
    await retryAssertion(async () => assert.equal(await countPending(tabs[0]), 0));
    assert.equal(requestCount, 1);
  });

  await context.test("neither an opt-out nor a lost record yields a second share", async () => {
    for (const resetState of [
      (tab: Page) =>
        tab.evaluate(async () => {
          await (await clientPromise).disable();
          await (await clientPromise).enable();
        }),
      (tab: Page) => replaceRecords(tab, {}),
    ]) {
      const tab = await (await createProfile())();
      assert.equal(await deliverValue(tab), 1);
      await resetState(tab);
      await tab.reload();
      const acknowledgedCount = await tab.evaluate(async () => {
        await (await clientPromise).record("language", ["web", "es-MX"]);
        return (await (await clientPromise).processPending()).acknowledgedCount;
      });
      assert.deepEqual([acknowledgedCount, await countPending(tab)], [0, 1]);
    }
  });

  await context.test("a database that is older than its marker keeps its opt-out", async () => {
    const tab = await (await createProfile())();
    await tab.evaluate(async () => (await clientPromise).disable());
    // A database that release 0.3.0 has recreated has no generation.
    await tab.evaluate(async () => {
      const opening = indexedDB.open("asterism");
      await new Promise((resolve) => (opening.onsuccess = resolve));
      const transaction = opening.result.transaction("client", "readwrite");
      transaction.objectStore("client").delete("generation");
      await new Promise((resolve) => (transaction.oncomplete = resolve));
    });
    for (const expectedCodes of [["state_lost"], []]) {
      await tab.reload();
      const outcome = await tab.evaluate(async () => {
        const client = await clientPromise;
        await client.record("language", ["web", "de"]);
        return [await client.isEnabled(), await client.countPending(), errorCodes];
      });
      assert.deepEqual(outcome, [false, 0, expectedCodes]);
    }
  });

  const runInProfile = async <T>(
    directory: string,
    url: string,
    useTab: (tab: Page) => Promise<T>,
  ) => {
    const profile = await chromium.launchPersistentContext(directory, LAUNCH_OPTIONS);
    try {
      const tab = await profile.newPage();
      // Chromium reports the deletion of an origin's databases only to the first one that is opened.
      if (new URL(url).search) await tab.addInitScript('indexedDB.open("application")');
      await tab.goto(url);
      return await useTab(tab);
    } finally {
      await profile.close();
    }
  };
  const visitPage = <T>(directory: string, url: string, evaluate: () => Promise<T>) =>
    runInProfile(directory, url, (tab) => tab.evaluate(evaluate));
  const pageUrl = buildUrl(cluster.clientOptions);
  const listErrorCodes = (directory: string, url = pageUrl) =>
    visitPage(directory, url, () => clientPromise.then(() => errorCodes));

  for (const [suffix, url] of [
    ["", pageUrl],
    [", if the page opens another first", pageUrl.replace("#", "?second-database#")],
  ])
    await context.test(
      `a database that Chromium recreates after damage is lost${suffix}`,
      async () => {
        const directory = createTemporaryDirectory();
        assert.deepEqual(await listErrorCodes(directory, url), []);
        const paths = await readdir(directory, { recursive: true });
        const path = paths.find((path) => path.endsWith(join(".indexeddb.leveldb", "CURRENT")));
        assert.ok(path, "the profile has no LevelDB directory for IndexedDB");
        // Without the marker, `dataLoss` is the only evidence.
        if (url === pageUrl)
          await visitPage(directory, url, () =>
            clientPromise.then(() => caches.delete("asterism-store:asterism")),
          );
        await writeFile(join(directory, path), "");
        assert.deepEqual(await listErrorCodes(directory, url), ["state_lost"]);
      },
    );

  await context.test("a truncated log yields no second share", async () => {
    const directory = createTemporaryDirectory();
    const log = await runInProfile(directory, pageUrl, async (tab) => {
      // Chromium starts another log if no connection has been open for some seconds.
      await countPending(tab);
      await tab.evaluate('void (globalThis.opening = indexedDB.open("asterism"))');
      await countPending(tab);
      const paths = await readdir(directory, { recursive: true });
      const path = paths.find((path) => /\.indexeddb\.leveldb.\d+\.log$/.test(path));
      assert.ok(path, "the profile has no LevelDB log for IndexedDB");
      const { size } = await stat(join(directory, path));
      assert.equal(await deliverValue(tab), 1);
      return { path: join(directory, path), size };
    });
    await truncate(log.path, log.size);
    const outcome = await visitPage(directory, pageUrl, async () => {
      const client = await clientPromise;
      await client.record("language", ["web", "es-MX"]);
      return [errorCodes, (await client.processPending()).acknowledgedCount];
    });
    assert.deepEqual(outcome, [["state_lost"], 0]);
    assert.deepEqual(await listErrorCodes(directory), []);
  });

  /** The profile has one pending measurement. Chromium stores a value of over 64 KiB in a blob file. */
  const createProfileWithBlob = async () => {
    const directory = createTemporaryDirectory();
    await runInProfile(directory, pageUrl, async (tab) => {
      const state = await tab.evaluate(async () => {
        await (await clientPromise).record("language", ["web", "es-MX"]);
        return (await store.readState()) ?? "";
      });
      const json = `{"padding":"${randomBytes(100_000).toString("hex")}",${state.slice(68)}`;
      const checksum = createHash("sha256").update(`2:${json}`).digest("hex");
      await tab.evaluate((text) => store.updateState(() => text), `2:${checksum}:${json}`);
    });
    const entries = await readdir(directory, { recursive: true, withFileTypes: true });
    const blob = entries.find(
      (entry) => entry.isFile() && entry.parentPath.includes(".indexeddb.blob"),
    );
    assert.ok(blob, "the profile has no blob file");
    const blobPath = join(blob.parentPath, blob.name);
    const content = await readFile(blobPath);
    return { directory, blobPath, restoreBlob: () => writeFile(blobPath, content) };
  };

  await context.test("a state whose blob file is missing is lost", async () => {
    const { directory, blobPath } = await createProfileWithBlob();
    await unlink(blobPath);
    assert.deepEqual(await listErrorCodes(directory), ["state_lost"]);
  });

  await context.test("a state whose blob file is missing for one read is kept", async () => {
    const { directory, blobPath, restoreBlob } = await createProfileWithBlob();
    await runInProfile(directory, pageUrl, async (tab) => {
      await tab.exposeFunction("restoreBlob", restoreBlob);
      await countPending(tab);
      // The failure of a read queues a transaction that blocks all others until the file is back.
      await tab.evaluate(`{
        const get = IDBObjectStore.prototype.get;
        IDBObjectStore.prototype.get = function (key) {
          const request = get.call(this, key);
          request.addEventListener("error", () => {
            globalThis.errorName = request.error.name;
            let isRestored = false;
            restoreBlob().then(() => (isRestored = true));
            const objectStore = this.transaction.db.transaction("client", "readwrite").objectStore("client");
            const extendTransaction = () => isRestored || (objectStore.count().onsuccess = extendTransaction);
            extendTransaction();
          });
          return request;
        };
        undefined;
      }`);
      await unlink(blobPath);
      assert.equal(await countPending(tab), 1);
      assert.equal(await tab.evaluate("errorName"), "NotReadableError");
    });
  });

  await context.test("a state whose blob file stays truncated for a day is lost", async () => {
    const { directory, blobPath, restoreBlob } = await createProfileWithBlob();
    await runInProfile(directory, pageUrl, async (tab) => {
      const startMs = Date.now();
      const reopenClient = async (elapsedHours: number) => {
        await tab.clock.setFixedTime(startMs + elapsedHours * 3_600_000);
        await tab.reload();
        return tab.evaluate(async () => [errorCodes, await (await clientPromise).countPending()]);
      };
      await countPending(tab);
      await truncate(blobPath);
      await assert.rejects(reopenClient(0), /cannot update the client's state/);
      await restoreBlob();
      assert.deepEqual(await reopenClient(1), [[], 1]);
      await truncate(blobPath);
      for (const elapsedHours of [25, 48])
        await assert.rejects(reopenClient(elapsedHours), /cannot update the client's state/);
      assert.deepEqual(await reopenClient(50), [["state_lost"], 0]);
    });
  });

  await context.test("a database of release 0.1.0 opens whole", async () => {
    const { objectStores } = JSON.parse(
      await readFile(join(RELEASED_DATA_DIRECTORY, "indexed-db.json"), "utf8"),
    ) as { objectStores: { client: { state: string } } };
    const attributes = [{ name: "locale", maxBytes: 8 }];
    const metrics = ["m0", "m1"].map((name) => ({ name, attributes }));
    const tab = await (await createProfile())({ metrics, schedule: {} });
    await countPending(tab);
    await replaceRecords(tab, objectStores.client);
    await tab.reload();
    assert.equal(await countPending(tab), 3);
    const state = (await tab.evaluate(() => store.readState())) ?? "";
    assert.match(state, /^2:/);
    for (const part of objectStores.client.state.slice(67).match(/[0-9a-f]{16,}|\["\w\w"\]/g) ?? [])
      assert.ok(state.includes(part), part);
  });

  await context.test("reports cause no preflight, and Oblivious HTTP only one", async () => {
    let preflightCount = 0;
    const startProxy = (target: string) =>
      startServer(context, (request, response) => {
        if (request.method === "OPTIONS") preflightCount += 1;
        void buffer(request).then(async (body) => {
          const answer = await fetch(target + (request.url ?? ""), {
            method: request.method,
            // `fetch` decompresses a body but keeps its `content-encoding` header.
            headers: {
              "accept-encoding": "identity",
              "content-type": request.headers["content-type"] ?? "",
            },
            body: body.length > 0 ? new Uint8Array(body) : undefined,
          });
          response.writeHead(answer.status, [...answer.headers].flat());
          response.end(Buffer.from(await answer.arrayBuffer()));
        });
      });
    const { collectorUrls, randomnessUrls } = cluster.clientOptions;
    const urls = {
      collectorUrls: [await startProxy(collectorUrls[0])],
      randomnessUrls: [await startProxy(randomnessUrls[0])],
    };
    const relay = { url: await startProxy(cluster.relayUrl), keys: [...cluster.gatewayKeys] };
    for (const [settings, expectedCount] of [
      [urls, 0],
      [{ ...urls, relay }, 1],
    ] as const) {
      const tab = await (await createProfile())(settings);
      for (let index = 0; index < 3; index++) await deliverValue(tab);
      assert.equal(preflightCount, expectedCount);
    }
  });
});

test("a page returns from the back/forward cache, and delivers what was recorded", async (context) => {
  const cluster = await startCluster(context);
  const url = new URL((await servePage(context))(cluster.clientOptions));
  const ignoreDefaultArgs = ["--disable-back-forward-cache"];
  const browser = await chromium.launch({ ...LAUNCH_OPTIONS, ignoreDefaultArgs });
  context.after(() => browser.close());
  const tab = await browser.newPage();
  await tab.goto(url.href);
  await tab.evaluate(`clientPromise.then(async (client) => {
    addEventListener("pageshow", (event) => (globalThis.isRestored = event.persisted));
    void client.run();
  })`);
  // A page with a transaction in progress is not cached, so the loop's first pass must end.
  await tab.waitForTimeout(3000);
  url.search = "second";
  await tab.goto(url.href);
  await tab.evaluate(async () => (await clientPromise).record("language", ["web", "de"]));
  // Playwright does not follow a restored page.
  const session = await tab.context().newCDPSession(tab);
  const evaluate = async (expression: string): Promise<unknown> =>
    (await session.send("Runtime.evaluate", { expression, awaitPromise: true })).result.value;
  await evaluate("history.back()");
  const expression = "clientPromise.then(async (client) => isRestored && client.countPending())";
  await retryAssertion(async () => assert.equal(await evaluate(expression), 0));
});

/** Returns by how much the queue has shrunk. */
function deliverValue(tab: Page): Promise<number> {
  return tab.evaluate(async () => {
    const client = await clientPromise;
    await client.record("language", ["web", "es-MX"]);
    const pendingCount = await client.countPending();
    await client.flush(AbortSignal.timeout(30_000));
    return pendingCount - (await client.countPending());
  });
}

function replaceRecords(tab: Page, records: Record<string, string>): Promise<unknown> {
  return tab.evaluate(async (records) => {
    const opening = indexedDB.open("asterism");
    await new Promise((resolve) => (opening.onsuccess = resolve));
    const transaction = opening.result.transaction("client", "readwrite");
    const objectStore = transaction.objectStore("client");
    objectStore.delete("state");
    for (const [key, value] of Object.entries(records)) objectStore.put(value, key);
    await new Promise((resolve) => (transaction.oncomplete = resolve));
  }, records);
}

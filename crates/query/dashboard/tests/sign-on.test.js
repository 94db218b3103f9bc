// The dashboard behind a proxy that signs users on.

import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { CLIENTS, expectMatch, expectTexts, openPage } from "./browser.js";
import { Cluster } from "./cluster.js";
import { startProxy } from "./proxy.js";

const PROXY_TOKEN = "proxy-0123456789abcdef";

test("a signed-on user needs no token, and one without a role learns why", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "asterism-sign-on-"));
  const [cluster, path] = [new Cluster(), join(directory, "proxy.tokens")];
  context.after(() => cluster.stop().then(() => rm(directory, { recursive: true })));
  await writeFile(path, PROXY_TOKEN);
  const settings = `tokens_path="${path}",groups_header="x-groups",read_groups=["analysts"]`;
  await cluster.start("1d", "1h", `--set=operator.proxy={${settings}}`);
  await cluster.submitGroups("usage", ["age", "locale"], [[70, "old", "es-MX"]]);
  const proxy = await startProxy(context, cluster);
  const authorization = `Basic ${btoa(`alice:${PROXY_TOKEN}`)}`;

  proxy.headers = { authorization, "x-groups": "guests" };
  const page = await openPage(context, { url: proxy.url, token: "" }, "");
  await expectMatch(page, "#sign-in-error", /user "alice" is in none of/);

  proxy.headers = { authorization, "x-groups": "guests,analysts" };
  await page.reload();
  await expectTexts(page, CLIENTS, ["70"]);
  assert.equal(await page.getByText("Sign out").isVisible(), false);
});

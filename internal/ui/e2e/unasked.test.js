// A laptop that syncs by itself says when that fails, and lets a person's sync go first.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { gatedBucket, runBehindGate } from "./bucket.js";
import { commit, numbered, query, rig, run } from "./rig.js";

test("the bar says so when the host refuses the key", async (t) => {
  const { database, atEnd, open } = await rig(t);
  const refusing = createServer((_, answer) => answer.writeHead(403).end("<Error><Code>InvalidAccessKeyId</Code></Error>")).listen(0, "127.0.0.1");
  await once(refusing, "listening");
  atEnd(async () => refusing.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (refusing.address());
  const dir = database("Ana", numbered(1));
  run(dir, "remote", "add", "origin", "s3://surveys/rivers", "--endpoint", `http://127.0.0.1:${port}`);
  run(dir, "config", "page.watch", "on");
  const { page, see } = await open(dir);
  await see("Syncing by itself has failed", page.locator(".safety"));
});

test("a home that hangs doesn't keep a stick from being synced", async (t) => {
  const tools = await rig(t);
  const { gate, behindGate } = await gatedBucket(tools, tools.database("Ines", numbered(1)));
  const dir = await behindGate("Ana");
  await runBehindGate(dir, "remote", "add", "stick", tools.folder("stick"));
  commit(dir, "UPDATE t SET a = 1");
  run(dir, "config", "page.watch", "on");
  const hanging = gate(/./);
  const { page, press, see } = await tools.open(dir);
  await hanging.reached;
  await press("Sticks and crew");
  await press("Sync with stick", page.locator("dialog"));
  await see("Your work is on stick");
  run(tools.root, "clone", tools.folder("stick"), "Ben");
  assert.deepEqual(query(tools.folder("Ben"), "SELECT a FROM t"), ["1"]);
  hanging();
});

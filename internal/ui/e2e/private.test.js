// A reader simply sees a private column. Anybody else can type in it, and nothing of that stays on their laptop.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { comesToHold, commit, rig, run, runWithKey } from "./rig.js";

/**
 * @param {Awaited<ReturnType<typeof rig>>} tools
 * @param {boolean} reads whether this laptop is the group's reader
 */
function nests(tools, reads) {
  const dir = tools.database("Carla", "CREATE TABLE t (id INTEGER PRIMARY KEY, eggs INTEGER)");
  run(dir, "config", "user.email", "carla@example.org");
  const addReader = ["readers", "add", "office", "carla@example.org", "--spare", `${dir}.spare`];
  if (reads) run(dir, ...addReader);
  else runWithKey(tools.folder("reader"), dir, ...addReader);
  commit(dir, "ALTER TABLE t ADD COLUMN phone PRIVATE(office); INSERT INTO t VALUES (1, 2, '07700 900111')");
  return dir;
}

test("a reader sees and corrects a private value", async (t) => {
  const tools = await rig(t);
  const dir = nests(tools, true);
  const { cell, type, see } = await tools.open(dir);
  await see("07700 900111");
  await cell(0, 2).click();
  await type("07700 900222{Enter}");
  await comesToHold(dir, "SELECT reveal(phone) FROM t", ["07700 900222"]);
  await type("{Control+z}");
  await comesToHold(dir, "SELECT reveal(phone) FROM t", ["07700 900111"]);
});

test("anybody else's refused row keeps its private value, sealed", async (t) => {
  const tools = await rig(t);
  const dir = nests(tools, false);
  commit(dir, "UPDATE t SET phone = '07700 900333'");
  const { page, cell, type, see, press, kept } = await tools.open(dir);
  await cell(0, 2).getByLabel("private").waitFor();
  await cell(0, 0).click();
  await type("{Control+Enter}{Home}2{Tab}many{Tab}07700 900444{Enter}");
  await see("doesn't fit eggs");
  await kept();
  await page.reload();
  const eggs = page.locator(".refused").getByLabel("Value of eggs");
  await eggs.waitFor();
  const drafts = join(dir, ".tabletrail", "drafts");
  const onDisk = readdirSync(drafts).map((name) => readFileSync(join(drafts, name), "utf8")).join();
  assert.match(onDisk, /sealed:office/);
  assert.doesNotMatch(onDisk, /07700 900444/);
  await eggs.fill("4");
  await press("Save");
  await comesToHold(dir, "SELECT eggs FROM t", ["2", "4"]);
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /07700 900444/);
  run(dir, "readers", "recover", `${dir}.spare`);
  await comesToHold(dir, "SELECT reveal(phone) FROM t", ["07700 900333", "07700 900444"]);
});

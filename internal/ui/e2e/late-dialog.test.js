// Once a commit has given the keys back to the grid, no dialog takes them.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, query, rig, run } from "./rig.js";

test("typing goes on in the grid after a commit has failed, and its dialog can still be used", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(3));
  const { cell, type, see, hold, press, confirm } = await open(dir);
  const release = await hold("commit");
  await cell(0, 1).click();
  await type("11{Enter}{Control+s}");
  await see("1 changed");
  await type("First{Enter}");
  run(dir, "sql", "UPDATE t SET b = 1 WHERE id = 3");
  release();
  await see("Something was changed while this was open");
  await press("Open it (F9)");
  await confirm("Commit");
  await type("21{Enter}");
  await comesToHold(dir, "SELECT a FROM t WHERE a NOT NULL", ["11", "21"]);
  assert.deepEqual(query(dir, "SELECT message FROM trail_log LIMIT 1"), ["First"]);
});

test("a value doesn't become part of the message of a commit that has failed", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(3));
  const { page, cell, type, see } = await open(dir);
  await page.route("**/api/commit", (route) => route.fulfill({ status: 400, json: { error: "the disk is full" } }));
  await cell(0, 1).click();
  await type("11{Enter}{Control+s}First{Enter}");
  await see("The disk is full");
  await type("21{Enter}");
  await comesToHold(dir, "SELECT a FROM t WHERE a NOT NULL", ["11", "21"]);
});

test("a value doesn't become the address that a first sync asks for after its commit", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(3));
  const { page, cell, type, see } = await open(dir);
  await cell(0, 1).click();
  await type("11{Enter}{Control+Shift+s}First{Enter}");
  await see("Share this survey", page.locator("dialog"));
  await type("21{Enter}");
  await comesToHold(dir, "SELECT a FROM t WHERE a NOT NULL", ["11", "21"]);
});

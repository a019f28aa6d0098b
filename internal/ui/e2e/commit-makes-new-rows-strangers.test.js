// Rows whose keys nobody has touched take values after a commit. CONTROL=1 leaves the commit out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const commitKeys = process.env.CONTROL ? "" : "{Control+s}First{Enter}";

test("new rows that a script has corrected, as the grid shows, take values after Ctrl+S", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id TEXT PRIMARY KEY, depth INTEGER, n INTEGER)");
  const { cell, type, see, saved, caughtUp, inGrid } = await open(dir);
  await inGrid();
  await type("a{Tab}4{Enter}b{Tab}5{Enter}c{Tab}6{Enter}");
  await saved();
  run(dir, "sql", "UPDATE t SET depth = depth * 100");
  await see("600");
  await type(commitKeys);
  await caughtUp();
  await cell(0, 2).click();
  await type("1{Enter}2{Enter}3{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["1", "2", "3"]);
});

test("a new row's corrected key can be redone after a commit", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER)");
  const { page, type, kept, safety, inGrid } = await open(dir);
  await inGrid();
  for (const [keys, rows] of /** @type {[string, string[]][]} */ ([["a{Tab}4{Enter}{ArrowUp}b{Tab}", ["b,4"]], ["{Control+z}{Control+z}", []], ["{Control+y}{Control+y}", ["b,4"]]])) {
    await type(keys);
    await kept();
    assert.deepEqual(await page.locator(".refused [role=alert]").allInnerTexts(), []);
    assert.deepEqual(query(dir, "SELECT * FROM t"), rows);
    await type(commitKeys);
    if (commitKeys) await safety("Only on this laptop");
  }
});

// A cell's past has the values of its own row, also once that has taken another row's key.
// CONTROL=1 leaves the keys as they are.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a cell's past offers no value of the row that had its key", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO t VALUES (1, 'ford', 111), (2, 'weir', 20)");
  commit(dir, "UPDATE t SET n = 22 WHERE site = 'weir'", "Recount");
  if (!control) commit(dir, "UPDATE t SET id = 0 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2", "Renumber");
  const { page, cell, inGrid } = await open(dir);
  await inGrid();
  await cell(1, 2).click();
  await page.keyboard.press("Space");
  const values = page.locator(".past .was b");
  await values.first().waitFor();
  assert.deepEqual(await values.allTextContents(), ["22", "20"]);
});

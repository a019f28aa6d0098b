// A name that the person has changed is not taken for another row's.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a corrected paste is saved after one of its rows was renamed in the grid", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { page, cell, type, paste, see, saved, kept, caughtUp } = await open(dir);
  await cell(0, 2).click();
  await paste("1\n2x\n3\n");
  await see("None of the 3 rows");
  await cell(0, 1).click();
  if (!control) await type("Upper weir{Enter}");
  await saved();
  await page.locator(".refused").getByLabel("Value of n").click();
  await type("{Control+a}2{Enter}");
  await kept();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["1", "2", "3"]);
});

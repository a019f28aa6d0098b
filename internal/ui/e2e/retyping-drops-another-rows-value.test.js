// A refused value stays listed until it is saved or forgotten. A value for another site is no correction of it.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("the Ford's refused note outlasts the typing of the Mill's in its row", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { page, cell, type, see, saved, caughtUp } = await open(dir);
  await cell(0, 2).click();
  await type("at the weir{Enter}");
  await saved();
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9");
  await see("Mill", cell(1, 1));
  await type("at the ford{Enter}at the mill{Enter}");
  await see("This was typed for “Ford”");
  await see("This was typed for “Mill”");
  if (!control) {
    await cell(1, 2).click();
    await type("at the mill{Enter}");
    await saved();
  }
  await caughtUp();
  const boxes = await page.locator(".refused").getByLabel("Value of note").all();
  const notes = [...query(dir, "SELECT note FROM t"), ...await Promise.all(boxes.map((box) => box.inputValue()))];
  assert.ok(notes.includes("at the ford"), notes.join("; "));
});

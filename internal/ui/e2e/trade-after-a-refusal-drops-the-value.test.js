// A value for the row that has taken a key corrects no refused value of the row that had it, whyever that was refused.
// CONTROL=1 leaves the trade out, and types the mill's count in its old place.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

test("the ford's refused count outlasts the typing of the mill's, which is saved", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { page, cell, type, see, saved, caughtUp } = await open(dir);
  await cell(1, 2).click();
  await type("5");
  run(dir, "sql", "UPDATE t SET n = 6 WHERE name = 'Ford'");
  await type("{Enter}");
  await see("changed meanwhile");
  if (!process.env.CONTROL) run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9");
  const mill = process.env.CONTROL ? 2 : 1;
  await see("Mill", cell(mill, 1));
  await cell(mill, 2).click();
  await type("77{Enter}");
  await saved();
  await caughtUp();
  const boxes = await page.locator(".refused").getByLabel("Value of n").all();
  const listed = await Promise.all(boxes.map((box) => box.inputValue()));
  assert.deepEqual({ listed, mill: query(dir, "SELECT n FROM t WHERE name = 'Mill'") }, { listed: ["5"], mill: ["77"] });
});

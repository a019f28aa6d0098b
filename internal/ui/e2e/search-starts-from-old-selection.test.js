// The same keys after a search reach the same row, whichever cell was selected before it.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a count that is typed after a search goes to the row that was found", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { cell, type, saved, kept, caughtUp } = await open(dir);
  await cell(control ? 0 : 1, 2).click();
  await type("2{Enter}{Control+f}mill{Enter}{ArrowDown}{End}9{Enter}");
  await saved();
  await kept();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name, n FROM t WHERE n = 9"), ["Mill,9"]);
});

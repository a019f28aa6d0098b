// After a search that finds nothing, typing adds a row, also while another new row is refused.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a row that was looked for in vain can be typed at once", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t VALUES (1, 'Weir', 1)");
  const { type, saved, inGrid, kept, caughtUp } = await open(dir);
  await inGrid();
  await type(`{Control+Enter}Ford{Tab}${control ? "10" : "1o"}{Enter}`);
  await saved();
  await type("{Control+f}mill{Enter}Mill{Tab}2{Enter}");
  await saved();
  await kept();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name, n FROM t WHERE n = 2"), ["Mill,2"]);
});

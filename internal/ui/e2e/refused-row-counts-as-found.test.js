// After a search that finds nothing, typing adds a row, also while another new row is refused.
// CONTROL=1 leaves the trigger out.
import { test } from "node:test";
import { comesToHold, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a row that was looked for in vain can be typed at once", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t VALUES (1, 'Weir', 1)");
  const { type, saved, inGrid, caughtUp } = await open(dir);
  await inGrid();
  await type(`{Control+Enter}Ford{Tab}${control ? "10" : "1o"}{Enter}`);
  await saved();
  await type("{Control+f}mill{Enter}Mill{Tab}2{Enter}");
  await saved();
  await caughtUp();
  await comesToHold(dir, "SELECT name, n FROM t WHERE n = 2", ["Mill,2"]);
});

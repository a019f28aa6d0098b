// Values that are typed after a search go to the row that this search finds, however slow it is.
// CONTROL=1 leaves the trigger out.
import { test } from "node:test";
import { comesToHold, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a second search doesn't take the first one's value away", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { type, hold, inGrid, caughtUp } = await open(dir);
  await inGrid();
  const release = await hold("rows");
  if (control) release();
  await type("{Control+f}mill{Enter}{ArrowDown}{End}9{Enter}{Control+f}ford{Enter}{ArrowDown}{End}8{Enter}", 100);
  release();
  await caughtUp();
  await comesToHold(dir, "SELECT name, n FROM t", ["Weir,", "Ford,8", "Mill,9"]);
});

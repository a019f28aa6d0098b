// A value that is typed after a search goes to the row that it finds, also if the blank row was selected before.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

const sites = "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')";

test("a count goes to the mill when a slip in its search is corrected and the rows are slow", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { type, see, hold, inGrid, kept, caughtUp } = await open(dir);
  await inGrid();
  await type("{Control+f}milk");
  await see("No rows match");
  const release = await hold("rows");
  if (control) release();
  await type("{Backspace}l");
  if (control) await see("Mill");
  await type("{Enter}{ArrowDown}{End}9{Enter}", 100);
  release();
  await kept();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name, n FROM t"), ["Weir,", "Ford,", "Mill,9"]);
});

test("a count goes to the mill after a search that found nothing", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { type, see, inGrid, kept, caughtUp } = await open(dir);
  await inGrid();
  await type("{Control+f}milk");
  await see("No rows match");
  if (!control) await type("{Enter}");
  await type("{Control+f}mill");
  await see("Mill");
  await type("{Enter}{ArrowDown}{End}9{Enter}", 100);
  await kept();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name, n FROM t"), ["Weir,", "Ford,", "Mill,9"]);
});

test("a count goes to the mill after a row was added", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { type, saved, inGrid, kept, caughtUp } = await open(dir);
  await inGrid();
  if (!control) await type("{Control+Enter}Pond{Tab}1{Enter}");
  await saved();
  await type("{Control+f}mill{Enter}{ArrowDown}{End}9{Enter}", 100);
  await kept();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name FROM t WHERE n = 9"), ["Mill"]);
});

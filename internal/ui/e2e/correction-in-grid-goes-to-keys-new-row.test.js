// A refused value that is corrected in the grid is saved in the row that it was typed for, or is refused again.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("F8 and a correction don't put the weir's value in the mill, which has its key after a restart", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford')");
  const first = await open(dir);
  await first.cell(0, 2).click();
  await first.type("1o{Enter}");
  await first.see("doesn't fit");
  await first.kept();
  await first.stop();
  run(dir, "sql", control ? "INSERT INTO t VALUES (3, 'Mill', NULL)" : "UPDATE t SET id = 3 WHERE id = 1; INSERT INTO t VALUES (1, 'Mill', NULL)");
  const { page, type, see, saved, caughtUp } = await open(dir);
  await caughtUp();
  await see("Weir", page.locator(".refused"));
  await type("{F8}10{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name, n FROM t WHERE name = 'Mill'"), ["Mill,"]);
});

// A value is saved only in the row that the person saw, also if the sync that trades two keys adds a column.
// CONTROL=1 leaves the column out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

test("the ford's count doesn't go to the mill after a sync that also adds a column", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const [ben] = share(dir, "ben");
  commit(ben, "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9");
  if (!process.env.CONTROL) commit(ben, "ALTER TABLE t ADD COLUMN note TEXT");
  run(ben, "sync");
  const { cell, type, see, saved } = await open(dir);
  await cell(0, 2).click();
  await type("11{Enter}");
  await saved();
  run(dir, "sync", "-m", "The weir");
  await see("Mill", cell(1, 1));
  await type("22{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE name = 'Mill' AND n NOT NULL"), []);
});

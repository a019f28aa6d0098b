// A value follows its column through a merge that joins it with a colleague's, and never goes to one that was made anew.
// CONTROL=1 has only one person add the columns.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);
const digits = [..."0123456789"]; // chance decides whose ID a column keeps
const addDepths = digits.map((n) => `ALTER TABLE t ADD COLUMN depth${n} INTEGER`).join(";");

test("a row is saved that is typed across a sync which merges columns that two people added", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (code TEXT PRIMARY KEY)");
  const [ben] = share(dir, "ben");
  for (const laptop of control ? [dir] : [ben, dir]) commit(laptop, addDepths);
  run(ben, "sync");
  const { type, kept, inGrid } = await open(dir);
  await inGrid();
  await type(["S1", ...digits].join("{Tab}"));
  run(dir, "sync");
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), [`S1,${digits}`]);
});

test("a column is typed on down after such a sync", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t (id) VALUES (1), (2)");
  const [ben] = share(dir, "ben");
  for (const laptop of control ? [dir] : [ben, dir]) commit(laptop, addDepths);
  commit(ben, "UPDATE t SET note = 'muddy' WHERE id = 1");
  run(ben, "sync");
  const { cell, type, see, kept } = await open(dir);
  await cell(0, 2).click();
  await type("11{Enter}");
  await kept();
  run(dir, "sync", "-m", "The first");
  await see("muddy");
  await type("22{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT depth0 FROM t"), ["11", "22"]);
});

test("a value is refused if a colleague has dropped its column and added another of that name", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, depth REAL); INSERT INTO t (id) VALUES (1)");
  const [ben] = share(dir, "ben");
  commit(ben, "ALTER TABLE t DROP COLUMN depth");
  commit(ben, "ALTER TABLE t ADD COLUMN depth REAL");
  run(ben, "sync");
  commit(dir, "UPDATE t SET n = 7");
  const { cell, type, kept } = await open(dir);
  await cell(0, 2).click();
  await type("1.5");
  run(dir, "sync");
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,7,"]);
});

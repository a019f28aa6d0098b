// A REAL refuses a whole number that it would round, in the grid as in SQL.
// CONTROL=1 types one that it holds.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const number = process.env.CONTROL ? "9007199254740992" : "9007199254740993";

test("a long number is saved as it was typed, or not at all", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, reading REAL); INSERT INTO t VALUES (1, NULL)");
  const { edit, inGrid } = await open(dir);
  await inGrid();
  await edit(0, 1, number);
  assert.deepEqual(query(dir, `SELECT reading FROM t WHERE reading <> ${number}`), []);
});

// The form begins each row past an automatic key, also if it keeps all the other fields.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("the second row of a table of links is not typed into its key", async (t) => {
  const { database, open } = await rig(t);
  const link = control ? "INTEGER" : "INTEGER NOT NULL REFERENCES s";
  const dir = database("ana", `CREATE TABLE s (id INTEGER PRIMARY KEY); INSERT INTO s VALUES (1), (2), (3), (4); CREATE TABLE t (id INTEGER PRIMARY KEY, a ${link}, b ${link})`);
  const { type, press, see, inGrid } = await open(dir, "#/table?name=t");
  await inGrid();
  await press("Add row");
  await type("1{Tab}2{Control+Enter}{Control+a}3{Tab}{Control+a}4{Control+Enter}");
  await see("2 added so far");
  assert.deepEqual(query(dir, "SELECT a, b FROM t ORDER BY a"), ["1,2", "3,4"]);
});

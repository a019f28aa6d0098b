// A value doesn't go to the next row when a file that has lost a line, and is numbered anew, replaces uncommitted rows.
// CONTROL=1 makes the same change with SQL.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

test("a half-typed value is refused after a second import has taken its new row out", async (t) => {
  const { root, database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER)");
  const file = join(root, "plots.csv");
  writeFileSync(file, "id,depth,n\n1,10,\n2,20,\n3,30,\n");
  run(dir, "import", "t", file);
  const { cell, type, kept } = await open(dir);
  await cell(1, 2).click();
  await type("5");
  writeFileSync(file, "id,depth,n\n1,10,\n2,30,\n");
  if (process.env.CONTROL) run(dir, "sql", "DELETE FROM t WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3");
  else run(dir, "import", "--replace", "t", file);
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,10,", "2,30,"]);
});

test("a half-typed value is saved after a second import has changed only other rows", async (t) => {
  const { root, database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER)");
  const file = join(root, "plots.csv");
  writeFileSync(file, "id,depth,n\n1,10,\n2,20,\n3,30,\n");
  run(dir, "import", "t", file);
  const { cell, type, kept } = await open(dir);
  await cell(1, 2).click();
  await type("5");
  writeFileSync(file, "id,depth,n\n1,11,\n2,20,\n");
  run(dir, "import", "--replace", "t", file);
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,11,", "2,20,5"]);
});

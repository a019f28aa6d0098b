// A value also follows its column for the person who shared hers first, and whose colleague's sync then joined the two.
// CONTROL=1 has her commit nothing more before her next sync, which then needs no merge.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const digits = [..."0123456789"]; // chance decides whose ID a column keeps
const addDepths = digits.map((n) => `ALTER TABLE t ADD COLUMN depth${n} INTEGER`).join(";");

test("a row is saved that is typed across the sync which brings a colleague's merge of the columns", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (code TEXT PRIMARY KEY); CREATE TABLE visits (id INTEGER PRIMARY KEY)");
  const [ben] = share(dir, "ben");
  for (const laptop of [dir, ben]) commit(laptop, addDepths);
  for (const laptop of [dir, ben]) run(laptop, "sync");
  if (!process.env.CONTROL) commit(dir, "INSERT INTO visits VALUES (1)");
  const { type, kept, inGrid } = await open(dir, "#/table?name=t");
  await inGrid();
  await type(["S1", ...digits].join("{Tab}"));
  run(dir, "sync");
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), [`S1,${digits}`]);
});

// A span of time is refused in a TIMESTAMP, however its hours are written.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

for (const span of ["9:30-10:30", "14:30-15", "14:30-1530"]) {
  test(`${span} is no moment with an offset`, async (t) => {
    const { database, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP)");
    const { type, saved, inGrid } = await open(dir);
    await inGrid();
    await type(`2026-05-01 ${control ? "09:30-10:30" : span}{Enter}`);
    await saved();
    assert.deepEqual(query(dir, "SELECT at FROM t"), []);
  });
}

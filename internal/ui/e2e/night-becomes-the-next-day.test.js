// A DATE never takes another day than the one that was typed. SQL and imports refuse these texts.
// CONTROL=1 types the day alone.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

for (const night of ["2026-05-01 22:00-02:00", "2026-05-01T17:00:00-07:00"]) {
  test(`${night} doesn't become 2 May`, async (t) => {
    const { database, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE); INSERT INTO t VALUES (1, '2026-05-01')");
    const { cell, type, saved, kept } = await open(dir, "#/table?name=t");
    await cell(0, 1).click();
    await type(`${process.env.CONTROL ? "2026-05-01" : night}{Enter}`);
    await saved();
    await kept();
    assert.deepEqual(query(dir, "SELECT day FROM t"), ["2026-05-01"]);
  });
}

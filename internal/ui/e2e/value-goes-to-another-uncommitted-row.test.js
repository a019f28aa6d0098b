// A value for an uncommitted row goes to no other that is added under its key. CONTROL=1 edits the row instead.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

for (const removal of [["restore", "t"], ["sql", "DELETE FROM t WHERE id = 4"]]) {
  test(`a value for a row that ${removal[0]} has taken away doesn't go to the next row of that key`, async (t) => {
    const { database, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10)");
    run(dir, "sql", "INSERT INTO t (id, depth) VALUES (4, 40)");
    const { page, cell, type, kept } = await open(dir);
    await cell(1, 2).click();
    await type("5");
    if (!control) run(dir, ...removal);
    run(dir, "sql", control ? "UPDATE t SET depth = 999 WHERE id = 4" : "INSERT INTO t (id, depth) VALUES (4, 999)");
    await type("{Enter}");
    await kept();
    assert.deepEqual(query(dir, "SELECT depth, n FROM t WHERE id = 4"), [control ? "999,5" : "999,"]);
    assert.equal(await page.locator(".refused form").count(), control ? 0 : 1);
  });
}

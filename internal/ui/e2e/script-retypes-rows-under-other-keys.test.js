// A value doesn't go to another row when a script trades two keys by deleting the rows and adding them again.
// CONTROL=1 trades them with UPDATE, which is recorded.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const table = "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER)";
const rows = "INSERT INTO t (id, depth) VALUES (1, 10), (2, 20), (3, 30)";
const trade = process.env.CONTROL
  ? "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9"
  : "DELETE FROM t WHERE id > 1; INSERT INTO t (id, depth) VALUES (2, 30), (3, 20)";

for (const which of ["committed", "new"]) {
  test(`a half-typed value is refused after a script has retyped ${which} rows`, async (t) => {
    const { database, open } = await rig(t);
    const dir = database("ana", table);
    run(dir, "sql", rows);
    if (which === "committed") run(dir, "commit", "-m", "Depths");
    const { page, cell, type, kept } = await open(dir);
    await cell(1, 2).click();
    await type("5");
    run(dir, "sql", trade);
    await type("{Enter}");
    await kept();
    assert.deepEqual(query(dir, "SELECT depth FROM t WHERE n NOT NULL"), []);
    assert.equal(await page.locator(".refused").getByLabel("Value of n").inputValue(), "5");
  });
}

test("of a column that is typed down across a colleague's script, only the retyped rows are refused until they are clicked", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", `${table}; ${rows}`);
  const [ben] = share(dir, "ben");
  commit(ben, trade);
  run(ben, "sync");
  const { page, cell, type, see, kept } = await open(dir);
  await cell(0, 2).click();
  await type("1{Enter}");
  await kept();
  run(dir, "sync", "-m", "The first");
  await see("30", cell(1, 1));
  await type("2{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT depth, n FROM t WHERE n NOT NULL"), ["10,1"]);
  assert.equal(await page.locator(".refused").getByLabel("Value of n").inputValue(), "2");
  await cell(2, 2).click();
  await type("2{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT depth, n FROM t WHERE n NOT NULL"), ["10,1", "20,2"]);
});

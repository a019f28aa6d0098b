// Ben renames depth to depth_m, and adds another column called depth. What Ana types under the old heading is saved in
// depth_m, as a merge would put it, or is refused. CONTROL=1 calls the new column something else.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

const added = process.env.CONTROL ? "depth_cm" : "depth";

/** @type {Record<string, [string, string, string[]]>} The keys before and after the sync, and the depths that they leave. */
const ways = {
  "half typed": ["1.5", "{Enter}", ["1.5"]],
  "typed next in the column": ["1.5{Enter}", "2.5{Enter}", ["1.5", "2.5"]],
  "brought back by Ctrl+Z": ["{Delete}", "{Control+z}", ["3.0"]],
};

for (const [how, [before, after, depths]] of Object.entries(ways)) {
  test(`a depth that is ${how} doesn't go to the column that took its column's name`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, depth REAL, n INTEGER); INSERT INTO t (id, depth) VALUES (1, ${before === "{Delete}" ? 3 : "NULL"}), (2, NULL)`);
    const [ben] = share(dir, "ben");
    commit(ben, `ALTER TABLE t RENAME COLUMN depth TO depth_m; ALTER TABLE t ADD COLUMN ${added} REAL`);
    run(ben, "sync");
    const { page, cell, type, saved, caughtUp } = await open(dir);
    await cell(0, 1).click();
    await type(before);
    await page.locator("td.saving").waitFor({ state: "detached" });
    await caughtUp();
    run(dir, "sync", "-m", "Depths");
    await caughtUp();
    await type(after);
    await saved();
    await caughtUp();
    assert.deepEqual(query(dir, `SELECT id, ${added} FROM t WHERE ${added} NOT NULL`), []);
    assert.deepEqual(query(dir, "SELECT depth_m FROM t WHERE depth_m NOT NULL"), depths);
  });
}

test("new rows that are typed across a rename and a drop are saved in their columns, each with the day of the last", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, spare TEXT, day DATE, sorted DATE, depth REAL)");
  const { type, saved, inGrid, hold } = await open(dir);
  await inGrid();
  await type("{Tab}2026-05-01{Tab}2026-06-01{Tab}1.5");
  await hold("rows"); // the grid keeps its old columns
  run(dir, "sql", "ALTER TABLE t DROP COLUMN spare; ALTER TABLE t RENAME COLUMN depth TO depth_m");
  await type("{Enter}");
  await saved();
  await type("{End}2.5{Enter}");
  await comesToHold(dir, "SELECT day, sorted, depth_m FROM t ORDER BY depth_m", ["2026-05-01,2026-06-01,1.5", "2026-05-01,2026-06-01,2.5"]);
});

test("a value for a column that is dropped doesn't go to a new one of its name", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, depth REAL); INSERT INTO t (id) VALUES (1)");
  const { cell, type, see } = await open(dir);
  await cell(0, 2).click();
  await type("1.5");
  commit(dir, "ALTER TABLE t DROP COLUMN depth");
  commit(dir, "ALTER TABLE t ADD COLUMN depth REAL");
  await type("{Enter}");
  await see("that this was typed for is no longer in t");
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,,"]);
});

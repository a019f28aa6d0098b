// A new row's day is copied only from a row that this tab added. CONTROL=1 gives Ben's row another key.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

test("a new row doesn't get the day of a colleague's row that has the key of the last one added", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (day DATE, id TEXT PRIMARY KEY);
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 400) INSERT INTO t SELECT '2020-01-01', 'a' || i FROM s`);
  const [ben] = share(dir, "ben");
  commit(ben, `INSERT INTO t VALUES ('2026-04-04', '${process.env.CONTROL ? "y1" : "z1"}')`);
  run(ben, "sync");
  const { page, type, saved, inGrid, caughtUp } = await open(dir);
  await inGrid();
  await type("{Control+Enter}2026-05-05{Tab}z1{Enter}");
  await saved();
  run(dir, "sync", "-m", "A sample");
  await caughtUp();
  await page.reload();
  await inGrid();
  await type("{Control+Enter}{Tab}z2{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT id FROM t WHERE id = 'z2' AND day IS NOT '2026-04-04'"), ["z2"]);
});

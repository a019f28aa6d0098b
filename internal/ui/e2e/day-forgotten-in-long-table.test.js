// A day that is passed over is that of the last row that was added in this tab, however long the table is.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("the day is still copied after a look at another view", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE DEFAULT CURRENT_DATE, n INTEGER);
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < ${control ? 4 : 400}) INSERT INTO t SELECT n, '2019-01-01', 0 FROM s`);
  const { page, type, go, saved, inGrid, caughtUp } = await open(dir);
  await inGrid();
  await type("{Control+Enter}2026-05-01{Tab}1{Enter}{Tab}2{Enter}");
  await saved();
  await caughtUp();
  await go("SQL");
  await page.getByLabel("SQL", { exact: true }).waitFor();
  await page.goBack();
  await inGrid();
  await type("{Control+Enter}{Tab}3{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT day, n FROM t WHERE n > 0 ORDER BY n"), ["2026-05-01,1", "2026-05-01,2", "2026-05-01,3"]);
});

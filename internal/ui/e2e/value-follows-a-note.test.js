// A row whose key is unchanged stays the same row, whatever a colleague does to its notes or dates.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("counts stay with their plots when a colleague moves a note to the next plot", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", "CREATE TABLE t (plot INTEGER PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO t (plot, note) VALUES (1, NULL), (2, 'flooded'), (3, NULL), (4, NULL)");
  const [ben] = share(ana, "Ben");
  commit(ben, `UPDATE t SET note = NULL WHERE plot = 2; UPDATE t SET note = '${control ? "muddy" : "flooded"}' WHERE plot = 3`);
  run(ben, "sync");
  const { cell, type, see, saved, caughtUp } = await open(ana);
  await cell(0, 1).click();
  await type("10{Enter}{Control+Shift+s}First{Enter}");
  await see("saved on the host");
  await caughtUp();
  await type("20{Enter}30{Enter}40{Enter}");
  await saved();
  await comesToHold(ana, "SELECT plot, n FROM t", ["1,10", "2,20", "3,30", "4,40"]);
});

test("a refused count stays with its visit when that is redated and another gets its day", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE, n INTEGER); INSERT INTO t (id, day) VALUES (1, '2026-05-01'), (2, '2026-05-02')");
  const { page, cell, type, see, saved, caughtUp } = await open(dir);
  await cell(0, 2).click();
  await type("1o{Enter}");
  await see("doesn't fit");
  run(dir, "sql", `UPDATE t SET day = '2026-04-30' WHERE id = 1; INSERT INTO t (id, day) VALUES (3, '${control ? "2026-05-03" : "2026-05-01"}')`);
  await caughtUp();
  await page.locator(".refused").getByLabel("Value of n").click();
  await type("{Control+a}10{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT id FROM t WHERE n = 10 AND id <> 1"), []);
});

// Each addition that is typed counts once.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a slip doesn't drop an addition that was refused", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 100)");
  const { page, cell, type, see, saved, caughtUp } = await open(dir);
  await cell(0, 1).click();
  await type("+3");
  run(dir, "sql", "UPDATE t SET n = n + 5");
  await type("{Enter}");
  await see("now holds “15”");
  await see("105", cell(1, 1));
  await cell(0, 1).click();
  if (!control) await type("-1{Enter}{ArrowUp}"); // which is refused as unclear
  await type("+-1{Enter}");
  await saved();
  await caughtUp();
  const isListed = await page.locator(".refused textarea").evaluateAll((boxes) => boxes.some((box) => "value" in box && box.value === "+3"));
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE id = 1"), [isListed ? "14" : "17"]);
});

test("an addition that is amended in a new row replaces itself", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, m INTEGER)");
  const { type, saved, inGrid } = await open(dir);
  await inGrid();
  await type(`${control ? "" : "+"}3{Tab}{Shift+Tab}{F2}{Backspace}4{Tab}1{Enter}`);
  await saved();
  await comesToHold(dir, "SELECT n, m FROM t", ["4,1"]);
});

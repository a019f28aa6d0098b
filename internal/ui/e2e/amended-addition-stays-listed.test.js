// An addition that is amended replaces itself, in a stored row as in a new one.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a refused addition that is amended in its cell is no longer offered to be saved", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 100)");
  const { page, cell, type, see, saved, caughtUp } = await open(dir);
  await cell(0, 1).click();
  await type("+3");
  run(dir, "sql", "UPDATE t SET n = n + 5");
  await type("{Enter}");
  await see("now holds “15”");
  await see("105", cell(1, 1));
  if (control) await page.locator(".refused").getByLabel("Value of n").click();
  else await type("{F8}{F2}");
  await type("{End}{Backspace}4{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE id = 1"), ["19"]);
  assert.equal(await page.locator(".refused form").count(), 0);
});

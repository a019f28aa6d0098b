// A commit's message goes into no cell.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("the message of a second commit goes into no cell while the first is being made", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')");
  const { page, cell, type, hold, saved } = await open(dir);
  const release = await hold("commit");
  if (control) release();
  await cell(0, 1).click();
  await type("one{Enter}{Control+s}First{Enter}");
  if (control) await page.locator("dialog").waitFor({ state: "detached" });
  await type("two{Enter}{Control+s}Second{Enter}");
  release();
  await saved();
  assert.deepEqual(query(dir, "SELECT note FROM t WHERE id = 3"), ["c"]);
  await comesToHold(dir, "SELECT message FROM trail_log LIMIT 2", ["Second", "First"]);
});

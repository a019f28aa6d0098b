// Rows that are pasted into the blank row one after another are all added, also with a commit between them.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a pasted row doesn't replace the one that was pasted and committed before it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER)");
  const { page, type, paste, see, saved, inGrid, caughtUp } = await open(dir);
  await inGrid();
  await paste("11\t22\n");
  await see("22", page.locator(".editable"));
  if (!control) await type("{Control+s}One{Enter}");
  await page.locator("dialog").waitFor({ state: "detached" });
  await paste("33\t44\n");
  await caughtUp();
  await type("{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT a, b FROM t ORDER BY a"), ["11,22", "33,44"]);
});

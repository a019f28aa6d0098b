// Ana types new rows with Tab alone, and syncs in the middle of one. The sync brings a new column. Each later value is saved
// in the column where her keys led before, or is kept in the list. CONTROL=1 leaves the new column out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

test("counts stay in their columns after a sync in the middle of a new row", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, males INTEGER, females INTEGER, young INTEGER)");
  const [ben] = share(dir, "ben");
  commit(ben, process.env.CONTROL ? "CREATE TABLE z (a INTEGER)" : "ALTER TABLE t ADD COLUMN other INTEGER");
  run(ben, "sync");
  const { page, type, see, kept, safety, inGrid, caughtUp } = await open(dir, "#/table?name=t");
  await inGrid();
  await type("11{Tab}12{Tab}13{Tab}21{Tab}{Control+Shift+s}");
  await page.locator("dialog[open]").waitFor();
  await type("Counts{Enter}");
  await safety("Saved");
  await (process.env.CONTROL ? caughtUp() : see("The table's columns have changed"));
  await type("22{Tab}23{Tab}31{Tab}32{Tab}33{Tab}41{Tab}42{Tab}43{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT males, females, young FROM t WHERE males % 10 <> 1 OR females % 10 <> 2 OR young % 10 <> 3"), []);
});

// A sync that brings a new column doesn't move the typing: each value is saved where its keys led before, or is refused.
// CONTROL=1 leaves the new column out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

/**
 * Types some keys, syncs Ben's work, types some more, and returns Ana's folder.
 * @param {import("node:test").TestContext} t
 * @param {string} bens what Ben does besides adding the column
 * @param {string} before
 * @param {string} after
 */
async function typeAroundSync(t, bens, before, after) {
  const { database, share, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, males INTEGER, females INTEGER, young INTEGER);
    INSERT INTO t (id) VALUES (1), (2), (3), (4); CREATE TABLE z (a INTEGER)`);
  const [ben] = share(dir, "ben");
  commit(ben, `${bens}; ${process.env.CONTROL ? "" : "ALTER TABLE t ADD COLUMN note TEXT"}`);
  run(ben, "sync");
  const { cell, type, saved, caughtUp } = await open(dir, "#/table?name=t");
  await cell(0, 1).click();
  await type(before);
  await saved();
  await caughtUp();
  run(dir, "sync", "-m", "Counts");
  await caughtUp();
  await type(after);
  await saved();
  return dir;
}

test("Enter goes back to the column where the row's typing began", async (t) => {
  const dir = await typeAroundSync(t, "INSERT INTO z VALUES (1)", "11{Tab}12{Enter}21{Tab}", "22{Enter}31{Tab}32{Enter}");
  assert.deepEqual(query(dir, "SELECT males, females, young FROM t WHERE id < 4"), ["11,12,", "21,22,", "31,32,"]);
});

test("the value for a row that Ben has deleted doesn't go to the next row", async (t) => {
  const dir = await typeAroundSync(t, "DELETE FROM t WHERE id = 3", "1{Enter}", "2{Enter}3{Enter}4{Enter}");
  assert.deepEqual(query(dir, "SELECT id, males FROM t"), ["1,1", "2,2", "4,4"]);
});

test("after a sync in the middle of a new row, the next new row doesn't overwrite Ben's", async (t) => {
  const dir = await typeAroundSync(t, "INSERT INTO t VALUES (999999999999999, 7, 8, 9)", "{Control+Enter}51{Tab}{Control+s}Half{Enter}", "52{Enter}61{Tab}62{Enter}");
  assert.deepEqual(query(dir, "SELECT males, females, young FROM t WHERE id = 999999999999999"), ["7,8,9"]);
});

/** @type {Record<string, [script: string, before: string, after: string]>} */
const shifts = {
  "a column is dropped": ["ALTER TABLE t DROP COLUMN females", "11{Tab}12{Tab}13{Enter}", "21{Tab}22{Tab}23{Enter}"],
  "new rows are typed with Tab alone": ["ALTER TABLE t ADD COLUMN other INTEGER", "{Control+Enter}11{Tab}12{Tab}13{Tab}", "21{Tab}{Tab}22{Tab}23{Tab}"],
};

for (const [when, [script, before, after]] of Object.entries(shifts)) {
  test(`values are kept aside if ${when}, and the keys would lead to other columns`, async (t) => {
    const { database, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, males INTEGER, females INTEGER, young INTEGER); INSERT INTO t (id) VALUES (1), (2)");
    const { page, cell, type, see, saved } = await open(dir);
    await cell(0, 1).click();
    await type(before);
    await saved();
    run(dir, "sql", script);
    const stored = query(dir, "SELECT * FROM t");
    await see("The table's columns have changed");
    await type(after);
    await page.locator(".refused form").nth(2).waitFor();
    assert.deepEqual(query(dir, "SELECT * FROM t"), stored);
    await cell(1, 1).click();
    await type("21{Enter}");
    await comesToHold(dir, "SELECT males FROM t WHERE id = 2", ["21"]);
  });
}

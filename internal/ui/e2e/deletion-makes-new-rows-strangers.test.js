// Deleting one row casts no doubt on another new row that the person then edits.
// CONTROL=1 commits the new rows first.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

/**
 * @param {import("node:test").TestContext} t
 */
async function survey(t) {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
    CREATE TABLE samples (code TEXT PRIMARY KEY, site INTEGER REFERENCES sites, n INTEGER, depth INTEGER)`);
  run(dir, "sql", "INSERT INTO sites VALUES (1, 'Ford', NULL); INSERT INTO samples (code, site) VALUES ('S1', 1), ('S2', 1)");
  if (process.env.CONTROL) run(dir, "commit", "-m", "The ford");
  const laptop = await open(dir, "#/table?name=samples");
  /** @type {(row: number, column: number, keys: string) => Promise<void>} */
  async function typeAt(row, column, keys) {
    await laptop.cell(row, column).click();
    await laptop.type(keys);
    await laptop.kept();
    await laptop.caughtUp();
  }
  async function deleteSecond() {
    await typeAt(1, 0, "{Control+Delete}");
    await laptop.confirm("Delete 1 row");
    await laptop.caughtUp();
  }
  return { dir, ...laptop, typeAt, deleteSecond };
}

test("a refused value is corrected after another row was deleted", async (t) => {
  const { dir, page, typeAt, deleteSecond } = await survey(t);
  await typeAt(0, 2, "12x{Enter}");
  await deleteSecond();
  await typeAt(0, 3, "7{Enter}");
  await typeAt(0, 2, "12{Enter}");
  assert.deepEqual(query(dir, "SELECT * FROM samples"), ["S1,1,12,7"]);
  assert.equal(await page.locator(".refused form").count(), 0);
});

test("a deletion is undone after its new parent got a note", async (t) => {
  const { dir, go, see, cell, typeAt, deleteSecond } = await survey(t);
  await deleteSecond();
  await go("sites");
  await see("Ford", cell(0, 1));
  await see("note");
  await typeAt(0, 2, "deep{Enter}");
  await go("samples");
  await see("S1", cell(0, 0));
  await typeAt(0, 0, "{Control+z}");
  assert.deepEqual(query(dir, "SELECT code FROM samples"), ["S1", "S2"]);
});

// What is previewed is what is run, and a button says what it will delete.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const sites = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, depth REAL); INSERT INTO sites VALUES (1, 'Weir', 0.5), (2, 'Ford', 1), (3, 'Mill', NULL);
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO visits VALUES (1, 1), (2, 1), (3, 2);
  CREATE VIEW deep AS SELECT name FROM sites`;

test("editing a script withdraws the offer to save it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { page, type, see, press, hold } = await open(dir, "#/sql");
  const save = page.getByRole("button", { name: /^Save/ });
  await page.getByLabel("SQL").click();
  await type("DELETE FROM visits{Control+Enter}");
  await save.waitFor();
  await type(" WHERE id");
  assert.equal(await save.count(), 0);

  // Nor does the offer come late, for a script that was edited while it ran.
  const release = await hold("sql");
  await type("{Control+Enter} = 3");
  release();
  await see("The script has changed");
  assert.equal(await save.count(), 0);
  await type("{Control+Enter}");
  await press("Save, and delete 1 row");
  await see("Changed 1 row");
  assert.deepEqual(query(dir, "SELECT id FROM visits"), ["1", "2"]);
});

test("a script's preview shows all that it would delete", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { page, type, see, shot } = await open(dir, "#/sql");
  await page.getByLabel("SQL").click();
  for (const [script, button, shown] of [
    ["DROP TABLE visits", "the table visits and 3 rows", "table removed"],
    ["ALTER TABLE sites DROP COLUMN depth", "the column depth with 2 values", "dropped column depth"],
    ["DROP VIEW deep", "the view deep", "view deleted"],
    ["BEGIN; DELETE FROM sites WHERE id = 2; COMMIT", "2 rows", "Ford"],
    ["REPLACE INTO sites VALUES (1, 'New', 2)", "2 rows", "Weir"],
    ["DELETE FROM sites WHERE id = 1", "3 rows", "2 deleted"],
  ]) {
    await type(`{Control+a}${script}{Control+Enter}`);
    await page.getByRole("button", { name: `Save, and delete ${button}`, exact: true }).waitFor();
    await see(shown, page.locator("main"));
    await shot(`sql-${script.split(" ")[0]}`);
  }
  assert.match(run(dir, "status", "--json"), /"clean":true/);
});

test("a script is not saved once its preview is no longer true", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { page, type, see, press } = await open(dir, "#/sql");
  await page.getByLabel("SQL").click();
  await type("DELETE FROM visits WHERE site = 2{Control+Enter}");
  await see("This would change 1 row");
  run(dir, "sql", "INSERT INTO visits VALUES (4, 2)");
  await page.getByRole("button", { name: /^Save/ }).click();
  await see("no longer be the one that you were shown");
  assert.deepEqual(query(dir, "SELECT count(*) FROM visits"), ["4"]);
  await press("Save, and delete 2 rows");
  await see("Changed 2 rows");
  assert.deepEqual(query(dir, "SELECT id FROM visits"), ["1", "2"]);
});

test("deleting a row asks again if it has gained a child", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { cell, type, see, press, confirm, shot } = await open(dir);
  await cell(0, 1).click();
  await type(" ");
  await press("Delete this row");
  await see("Delete 3 rows");
  await shot("delete");
  run(dir, "sql", "INSERT INTO visits VALUES (4, 1)");
  await press("Delete 3 rows");
  await see("no longer be the one that you were shown");
  assert.deepEqual(query(dir, "SELECT count(*) FROM visits"), ["4"]);
  await confirm("Delete 4 rows");
  assert.deepEqual(query(dir, "SELECT id FROM visits"), ["3"]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

test("editing keeps every digit, tells NULL from empty text, and never overwrites unseen", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT);
    INSERT INTO t VALUES (9007199254740993, 1, 'a'), (9007199254740994, 2, 'b'), (9007199254740995, 3, 'two' || char(13, 10) || 'lines')`);
  const { page, cell, edit, openCell, see, press, safety, saved, stop } = await open(dir);
  assert.equal(await cell(0, 0).textContent(), "9007199254740993");

  await edit(2, 2, "two\nlines"); // as the browser holds it
  assert.match(run(dir, "status", "--json"), /"clean":true/);
  await edit(0, 1, "9223372036854775807");
  await edit(0, 2, "");
  await openCell(1, 2);
  await page.getByLabel("Value of note").fill("");
  await page.getByLabel("empty text, not").check();
  await press("Save");
  await cell(1, 2).getByLabel("empty text").waitFor();
  await cell(0, 2).getByLabel("no value").waitFor();
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t LIMIT 2"), ["9007199254740993,9223372036854775807,", '9007199254740994,2,""']);

  await openCell(1, 1);
  await page.keyboard.type("many\n");
  await see("many", page.getByRole("alert"));
  await page.getByLabel("Value of n").fill("20");
  run(dir, "sql", "UPDATE t SET n = 99 WHERE n = 2");
  await page.keyboard.press("Enter");
  await see("changed meanwhile, and now holds “99”");
  await cell(0, 0).click();
  assert.deepEqual(query(dir, "SELECT n FROM t LIMIT 1 OFFSET 1"), ["99"]);
  await press("Save");
  await see("20", cell(1, 1));

  // A column of counts, typed faster than a slow disk saves them.
  await page.route("**/api/update", (route) => setTimeout(() => route.continue(), 150));
  await cell(0, 1).click();
  await page.keyboard.type("11\n22\n33");
  await page.keyboard.press("Tab");
  await page.keyboard.type("done\n44\n");
  await see("That was the last cell");
  assert.deepEqual(query(dir, "SELECT note FROM t WHERE n = 33"), ["done"]);
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["11", "22", "33"]);

  run(dir, "restore");
  await see("b", cell(1, 2));
  await stop();
  await safety("Unknown");
});

test("rows are added with a list of a foreign key's values, and deleted", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (7, 'Weir'), (8, 'Old mill');
    CREATE TABLE visits (id UUID PRIMARY KEY, site INTEGER NOT NULL REFERENCES sites ON DELETE CASCADE, day DATE, rain BOOLEAN, crew INTEGER DEFAULT 2)`);
  const { page, press, confirm, see, go, cell, type, kept } = await open(dir, "#/table?name=visits");
  await see("No rows here yet");
  await press("Add row");
  const form = page.locator("dialog");
  await type("mill");
  await page.getByRole("option", { name: "Old mill" }).click();
  await type("{Tab}2026-04-03{Tab}yes{Enter}{Tab}{Tab}no{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT site, day, rain, crew FROM visits ORDER BY rain"), ["8,2026-04-03,0,2", "8,2026-04-03,1,2"]);
  await see("Old mill", cell(1, 1));

  await go("sites");
  await see("Weir", cell(0, 1));
  await page.getByRole("button", { name: "Open this row" }).nth(1).click();
  await press("Delete this row");
  await see("2 deleted", form);
  await confirm("Delete 3 rows");
  assert.deepEqual(query(dir, "SELECT (SELECT count(*) FROM sites), count(*) FROM visits"), ["1,0"]);

  await go("SQL");
  await page.getByLabel("SQL").fill("UPDATE sites SET name = upper(name)");
  await press("Run");
  await see("This would change 1 row");
  assert.deepEqual(query(dir, "SELECT name FROM sites"), ["Weir"]);
  await press("Save the change");
  await see("Changed 1 row");
  await go("Changes");
  await see("WEIR");
  await press("Discard all");
  await confirm("Discard");
  assert.deepEqual(query(dir, "SELECT name FROM sites"), ["Weir", "Old mill"]);
});

test("a table without a key is paged, searched, filtered and sorted, in a narrow window", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (n INTEGER, kind TEXT);
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 30050) INSERT INTO t SELECT n, iif(n % 200 = 0, 'Mayfly', 'midge') FROM s`);
  const { page, press, confirm, see, cell, go } = await open(dir, "", { viewport: { width: 400, height: 700 } });
  /** @param {number} n */
  const startsWith = (n) => cell(0, 0).getByText(String(n), { exact: true }).waitFor();
  for (const [name, first] of /** @type {const} */ ([["Next page", 101], ["Last page", 29951], ["Previous page", 29851], ["Next page", 29951], ["First page", 1]])) {
    await press(name);
    await startsWith(first);
  }
  await page.getByLabel("Place in the table").fill("15000");
  await see("15,001–15,100 of 30,050");

  await page.getByLabel("Search").fill("mayf");
  await startsWith(200);
  await press("Next page");
  await startsWith(20200);
  await press("Previous page");
  await startsWith(200);
  await press("Filter");
  await page.getByLabel("Comparison").selectOption("at-most");
  await page.locator("dialog").getByLabel("Value", { exact: true }).fill("1000");
  await confirm("Filter");
  await see("5 rows");
  await press("n");
  await page.locator("[aria-sort=ascending]").waitFor();
  await press("n");
  await startsWith(1000);
  await page.reload();
  await startsWith(1000);

  for (const view of ["Changes", "History", "Review", "Import", "SQL"]) {
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the page is wider than its window");
    await press("Menu");
    await go(view);
    await see(view, page.locator("main h1"));
  }
});

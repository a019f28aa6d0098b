// V18. The grid's notes are true, and in the page's own words.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, give, numbered, rig } from "./rig.js";

test("a new row's count takes the signs that a stored one does", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (site TEXT PRIMARY KEY, n COUNTER); INSERT INTO t VALUES ('a', 1)");
  const { page, type } = await open(dir);
  await page.locator(".editable tfoot td").first().click();
  await type("b{Tab}=5{Enter}c{Tab}+-3{Enter}");
  await comesToHold(dir, "SELECT * FROM t", ["a,1", "b,5", "c,-3"]);
});

test("a refused paste takes away the note of the one before", async (t) => {
  const { database, open } = await rig(t);
  const { page, cell, paste, see } = await open(database("Ana", numbered(2)));
  await cell(0, 1).click();
  await paste("1\n2\n");
  await see("Pasted 2 rows");
  await paste("1\n2\n3\n");
  await see("Nothing was pasted");
  assert.equal(await page.getByText("Pasted 2 rows").count(), 0);
});

test("a photo is shown by its name, and text in its cell is not answered with SQL", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (site TEXT PRIMARY KEY, photo FILE); INSERT INTO t VALUES ('a', NULL), ('b', NULL)");
  const { page, cell, paste, see, type } = await open(dir);
  await cell(0, 1).click();
  await paste("one\ntwo\n");
  await see("it takes a file");
  await page.locator(".editable tfoot td").first().click();
  await type("a{Tab}");
  await give(page.locator(".editable tfoot td").nth(1), "drop", { "weir.txt": Buffer.from("weir") });
  await see("weir.txt");
  await cell(0, 0).click();
  await see("new row: a, weir.txt");
});

test("the note on a refused cell in the last row can be read", async (t) => {
  const { database, open } = await rig(t);
  const { page, cell, type } = await open(database("Ana", numbered(5)));
  await cell(4, 1).click();
  await type("many{Tab}{ArrowLeft}");
  await page.locator("tr.has-problem .problem-note").waitFor();
  const top = await page.locator("td.wrong[aria-current]").evaluate((cell) => parseFloat(getComputedStyle(cell, "::after").top));
  assert.ok(top < 0, "the note lies under the blank row");
});

// A search finds a BOOLEAN by the word that the grid shows.
// CONTROL=1 has that word as text.
import assert from "node:assert/strict";
import { test } from "node:test";
import { rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a search for yes finds the row that shows it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (site TEXT PRIMARY KEY, flooded ${control ? "TEXT" : "BOOLEAN"}); INSERT INTO t VALUES ('ford', 'yes'), ('weir', 'no')`);
  const { page, cell, see, inGrid } = await open(dir);
  await inGrid();
  assert.equal(await cell(0, 1).textContent(), "yes");
  await see("weir");
  await page.locator("main input[type=search]").first().fill("yes");
  await page.locator(".editable tbody").getByText("weir").waitFor({ state: "detached" });
  await page.locator(".paging progress").waitFor({ state: "detached" }); // a slow search shows its rows in parts
  assert.deepEqual(await page.locator(".editable tbody").getByText(/ford|weir/).allTextContents(), ["ford"]);
});

// A search finds a BOOLEAN by the word that the grid shows.
// CONTROL=1 has that word as text.
import assert from "node:assert/strict";
import { test } from "node:test";
import { rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a search for yes finds the row that shows it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (site TEXT PRIMARY KEY, flooded ${control ? "TEXT" : "BOOLEAN"}); INSERT INTO t VALUES ('ford', 'yes'), ('weir', 'no')`);
  const { page, cell, inGrid } = await open(dir);
  await inGrid();
  assert.equal(await cell(0, 1).textContent(), "yes");
  const answer = page.waitForResponse((response) => response.url().endsWith("/api/rows") && response.request().postDataJSON().text === "yes");
  await page.locator("main input[type=search]").first().fill("yes");
  assert.equal((await (await answer).json()).rows.length, 1);
});

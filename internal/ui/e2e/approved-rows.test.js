// Locked columns and frozen rows show before anything is typed, and work on them is warned of before it is committed.
import assert from "node:assert/strict";
import { test } from "node:test";
import { rig, run } from "./rig.js";

test("a curator freezes approved visits, and a volunteer sees which", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", `CREATE TABLE visits (id INTEGER PRIMARY KEY, state TEXT DEFAULT 'new');
    CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER, visit INTEGER REFERENCES visits);
    INSERT INTO visits VALUES (1, 'good'), (2, 'new'); INSERT INTO counts VALUES (1, 5, 1), (2, 7, 2)`);
  run(dir, "config", "user.email", "ines@example.org");
  run(dir, "rule", "curators", "ines@example.org");
  const ines = await open(dir, "#/review");
  await ines.press("Change the rules…");
  await ines.page.getByLabel("Locked tables and columns").fill("visits.state");
  await ines.page.getByLabel("Frozen rows").fill("visits WHERE random()");
  await ines.press("Save");
  await ines.see("one answer on every laptop");
  await ines.page.getByLabel("Frozen rows").fill("visits WHERE state IN ('good','<b>')");
  await ines.confirm("Save");
  await ines.see("Frozen: visits WHERE state IN ('good','<b>').");
  run(dir, "commit", "-m", "Rules");

  const [ana] = share(dir, "Ana");
  const { page, cell, type, see, go, shot } = await open(ana, "#/table?name=counts");
  await see("Where a lock shows: your changes will wait for a curator");
  await see("Frozen: your changes will wait", page.locator(".grid tbody tr").first());
  assert.equal(await page.locator(".grid button.frozen").count(), 1);
  await cell(0, 1).click();
  await type("0{Enter}");
  await shot("frozen");
  await go("Changes");
  await see("Part of your work will wait for a curator, since it changes 1 frozen row of counts.");
  await go("visits");
  await page.getByTitle("TEXT. Locked: your changes will wait for a curator.").waitFor();
  await shot("locked-column");
});

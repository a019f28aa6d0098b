// A check warns while a row is typed, a viewer is told that she can't commit, an import leaves bad rows out, and a table is described.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { rig, run } from "./rig.js";

const rodents = `CREATE TABLE species (code TEXT PRIMARY KEY, most REAL); CREATE TABLE captures (id INTEGER PRIMARY KEY, wgt REAL, kind TEXT REFERENCES species);
  INSERT INTO species VALUES ('PP', 30); INSERT INTO captures VALUES (1, 20, 'PP'), (2, 21, 'PP')`;

test("a curator adds a check, and a volunteer is warned as she types", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", rodents);
  run(dir, "config", "user.email", "ines@example.org");
  run(dir, "rule", "curators", "ines@example.org");
  const ines = await open(dir, "#/review");
  await ines.press("Add a check…");
  await ines.page.getByLabel("Name").fill("Heavy");
  await ines.page.getByLabel("Reason").fill("Weigh <b>it</b> again");
  await ines.page.getByLabel("Doubtful rows").fill("captures WHERE wgt > species.mass");
  await ines.press("Save");
  await ines.see("no such column: species.mass");
  await ines.page.getByLabel("Doubtful rows").fill("captures WHERE wgt > species.most");
  await ines.confirm("Save");
  await ines.see("captures WHERE wgt > species.most: Weigh <b>it</b> again");
  run(dir, "commit", "-m", "Rules");

  const [ana] = share(dir, "Ana");
  const { page, cell, type, see, go, shot } = await open(ana, "#/table?name=captures");
  await cell(0, 1).click();
  await type("9000{Enter}");
  await see("Doubted by the check heavy: Weigh <b>it</b> again", page.locator(".grid tbody tr").first());
  await shot("doubted");
  await go("Changes");
  await see("Part of your work will wait for a curator, since it has 1 row of captures that the check heavy doubts");

  await ines.press("Remove…");
  await ines.confirm("Remove");
  await ines.page.getByText("Check heavy").waitFor({ state: "detached" });
});

test("a viewer is told that she can't commit", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", rodents);
  const ines = await open(dir, "#/review");
  await ines.press("Change the rules…");
  await ines.page.getByLabel("Viewers").fill("dash@example.org");
  await ines.confirm("Save");
  await ines.see("Viewers: dash@example.org.");
  run(dir, "commit", "-m", "Rules");
  const [dash] = share(dir, "Dash");
  run(dash, "config", "user.email", "dash@example.org");
  run(dash, "sql", "DELETE FROM captures");
  await (await open(dash, "#/changes")).see("You are a viewer of this survey, so you can't commit.");
});

test("an import looks references up, and leaves its bad rows in a file", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ines", `CREATE TABLE species (id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO species VALUES (7, 'PP');
    CREATE TABLE captures (id INTEGER PRIMARY KEY, kind INTEGER REFERENCES species)`);
  const { page, press, see } = await open(dir, "#/import?table=captures");
  await page.getByLabel("File to import").setInputFiles({ name: "captures.csv", mimeType: "text/csv", buffer: Buffer.from("id,kind\n1,PP\n2,XX\n") });
  await see("there are 2 problems");
  await page.getByLabel("References to look up").fill("kind=name");
  await page.getByLabel("File for the bad rows").fill(join(dir, "bad.csv"));
  await see("It leaves out 1 bad row");
  await press("Import");
  await see("The file that you named has the 1 bad row.");
  assert.match(readFileSync(join(dir, "bad.csv"), "utf8"), /^id,kind,trail_reason\n2,XX,.*no row of species/);
  assert.match(run(dir, "sql", "--format", "csv", "SELECT * FROM captures"), /^id,kind\s+1,7\s*$/);
});

test("a table is described, and its rows are then known by their label", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ines", `CREATE TABLE visits (id UUID PRIMARY KEY, owner TEXT, plot INTEGER); CREATE TABLE mice (id INTEGER PRIMARY KEY, visit UUID REFERENCES visits);
    INSERT INTO visits VALUES ('0190c5a2-0000-7000-8000-000000000001', 'Kay', 14); INSERT INTO mice SELECT 1, id FROM visits`);
  const { page, press, confirm, see, go, shot } = await open(dir, "#/table?name=visits");
  await see("Kay");
  await press("Describe…");
  await page.getByLabel("What the table has").fill("One <b>night</b> of trapping");
  await page.getByLabel("Columns that name a row").fill("plot");
  await page.getByLabel("Unit of plot").fill("no.");
  await page.getByLabel("Hide id").check();
  await shot("describe");
  await confirm("Save");
  await see("One <b>night</b> of trapping");
  await see("plot (no.)");
  await page.locator(".grid th.tucked").waitFor();
  await shot("described");
  await go("mice");
  await see("plot 14");
});

// A reference whose row has kept its key and its name is saved. CONTROL=1 leaves the change to the parent out.
import { test } from "node:test";
import { comesToHold, commit, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("counts keep the visit of the row before, though its weather is filled in", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE visits (id INTEGER PRIMARY KEY, day DATE, weather TEXT); INSERT INTO visits VALUES (1, '2026-05-01', NULL);
    CREATE TABLE counts (visit INTEGER REFERENCES visits, code TEXT PRIMARY KEY, n INTEGER)`);
  const { type, saved, inGrid } = await open(dir, "#/table?name=counts");
  await inGrid();
  await type("1{Tab}a{Tab}1{Enter}");
  await saved();
  await type("{Tab}b{Tab}2");
  if (!control) commit(dir, "UPDATE visits SET weather = 'rain'");
  await type("{Enter}");
  await saved();
  await type("{Tab}c{Tab}3{Enter}");
  await comesToHold(dir, "SELECT * FROM counts", ["1,a,1", "1,b,2", "1,c,3"]);
});

test("Ctrl+Z puts a site back after the sites' table is renamed", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, km INTEGER); INSERT INTO sites (id, name) VALUES (1, 'Weir');
    CREATE TABLE samples (code TEXT PRIMARY KEY, site INTEGER REFERENCES sites)`);
  run(dir, "sql", "INSERT INTO sites (id, name) VALUES (2, 'Pond'); INSERT INTO samples VALUES ('S1', 2)");
  const { cell, type, caughtUp } = await open(dir, "#/table?name=samples");
  await cell(0, 1).click();
  await type("Weir{Enter}");
  await comesToHold(dir, "SELECT site FROM samples", ["1"]);
  commit(dir, control ? "SELECT 1" : "ALTER TABLE sites RENAME TO stations");
  await caughtUp();
  await type("{Control+z}");
  await comesToHold(dir, "SELECT site FROM samples", ["2"]);
});

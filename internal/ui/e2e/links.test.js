// The page makes a linked file, and takes in what another program writes there.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, basin TEXT, depth REAL, east REAL, north REAL); CREATE TABLE owners (name TEXT);
  INSERT INTO sites VALUES (1, 'Gila', 1, 680000, 3530000), (2, 'Salt', 2, NULL, NULL)`;

test("a part is linked, its edits are committed and synced, and a bad one is told of", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", survey);
  const [ben] = share(ana, "Ben");
  /** @param {string} sql */
  const inFile = (sql) => execFileSync("sqlite3", ["-cmd", ".timeout 20000", join(ana, "Ana.gpkg"), sql], { encoding: "utf8" }).trim();
  const { page, see, press, confirm, shot } = await open(ana);
  await press("Linked files");
  await press("Link a file…");
  await page.getByLabel("Columns of coordinates").fill("east,north,EPSG:32612");
  await page.getByText("If it is to hold only a part").click();
  await page.getByLabel("Only these rows").fill("sites WHERE basin = 'Gila'");
  await page.getByRole("checkbox", { name: "owners" }).uncheck();
  await shot("link");
  await confirm("Link");
  await see("made points of sites");
  assert.equal(inFile("SELECT id, srs_id FROM sites, gpkg_geometry_columns; SELECT name FROM sqlite_master WHERE name = 'owners'"), "1|32612");

  inFile("UPDATE sites SET depth = 5");
  await press("Linked files");
  await see("has edits that are not committed");
  await shot("links");
  await press("Commit the edits");
  await see("The edits in the linked files are committed");
  assert.deepEqual(query(ana, "SELECT depth FROM sites"), ["5.0", "2.0"]);

  commit(ben, "UPDATE sites SET basin = 'Gila' WHERE id = 2");
  run(ben, "sync");
  inFile("UPDATE sites SET depth = 'deep'; INSERT INTO sites (id, basin) VALUES (3, 'Gila')");
  await press("Sync");
  await see("this waits until it is corrected in the file");
  await see("Ana.gpkg may have edits that are on this laptop only");
  assert.equal(inFile("SELECT group_concat(id) FROM (SELECT id FROM sites ORDER BY id)"), "1,2,3");
  assert.deepEqual(query(ana, "SELECT id, depth FROM sites"), ["1,5.0", "2,2.0", "3,"]);

  await press("Linked files");
  await press("End…");
  await see("this waits until it is corrected in the file", page.locator("dialog"));
  await confirm("End it, and leave the edits out");
  assert.match(run(ana, "link"), /no file is linked/);
});

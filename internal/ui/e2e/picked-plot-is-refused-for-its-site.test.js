// A column may refer to a site, and with another column to that site's plot. A plot that is picked from the list is saved.
// CONTROL=1 leaves the reference to the site out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const tables = `CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('w', 'Weir');
  CREATE TABLE plots (site TEXT REFERENCES sites, plot INTEGER, name TEXT, PRIMARY KEY (site, plot)); INSERT INTO plots VALUES ('w', 1, 'North bank');
  CREATE TABLE counts (site TEXT, plot INTEGER, n INTEGER, FOREIGN KEY (site, plot) REFERENCES plots${process.env.CONTROL ? "" : ", FOREIGN KEY (site) REFERENCES sites"})`;

test("a plot that is picked in the grid is saved", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", tables);
  const { page, type, saved, inGrid } = await open(dir, "#/table?name=counts");
  await inGrid();
  await type("North");
  await page.getByRole("option", { name: /North/ }).click();
  await type("{Tab}{Tab}5{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM counts"), ["w,1,5"]);
});

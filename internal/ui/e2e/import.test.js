// An import shows what would be lost, and loses nothing that wasn't shown.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const plants = `CREATE TABLE plants (site TEXT, species TEXT, n INTEGER, PRIMARY KEY (site, species));
  INSERT INTO plants VALUES ('weir', 'sedge', 13), ('marsh', 'rush', 1), ('ford', 'mint', 4), ('mill', 'dock', 6), ('bend', 'flag', 2)`;

/**
 * Chooses a file of CSV in the Import view.
 * @param {import("./rig.js").Laptop} laptop
 * @param {string} text
 */
async function choose({ page, go }, text) {
  await go("Import");
  await page.getByLabel("File to import").setInputFiles({ name: "plants.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
}

/**
 * Exports the table that is shown, and returns the CSV.
 * @param {import("./rig.js").Laptop} laptop
 */
async function exported({ page, press, type }) {
  await press("Export");
  const [download] = await Promise.all([page.waitForEvent("download"), type("c{Tab}{Enter}")]);
  return readFileSync(await download.path(), "utf8");
}

/**
 * Presses a button with the keyboard.
 * @param {import("./rig.js").Laptop} laptop
 * @param {string | RegExp} name
 */
async function answer({ page, type }, name) {
  await page.getByRole("button", { name }).focus();
  await type("{Enter}");
}

test("a row that was deleted is shown with a choice, and a key that was corrected stays one row", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", plants);
  const ana = await open(dir);
  await choose(ana, (await exported(ana)).replace("sedge", "reed").replace(/marsh.*\r?\n/, ""));
  await ana.see("This leaves 1 row in the table");
  await ana.see("rush");
  await ana.shot("import-kept");
  await answer(ana, /^Delete the rows/);
  await answer(ana, "Take it back");
  await answer(ana, /^Delete the rows/);
  await ana.see("Nothing is saved yet");
  await ana.shot("import-deleting");
  await answer(ana, /^Import, and delete/);
  await ana.see("Imported:");
  assert.deepEqual(query(dir, "SELECT * FROM plants"), ["bend,flag,2", "ford,mint,4", "mill,dock,6", "weir,reed,13"]);
});

test("a row that was only deleted from an export is shown, and can be deleted", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", plants);
  const ana = await open(dir);
  await choose(ana, (await exported(ana)).replace(/marsh.*\r?\n/, ""));
  await ana.see("rush");
  await answer(ana, /^Delete the rows/);
  await answer(ana, "Import, and delete 1 row");
  await ana.see("Imported:");
  assert.deepEqual(query(dir, "SELECT count(*), sum(n) FROM plants"), ["4,25"]);
});

test("overwriting a colleague's work first says what is lost", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", plants);
  const old = run(dir, "sql", "--format", "csv", "SELECT * FROM plants");
  run(dir, "config", "user.name", "Ben");
  commit(dir, "UPDATE plants SET n = 77 WHERE site = 'ford'", "Recount");
  run(dir, "config", "user.name", "Ana");
  const ana = await open(dir);
  await choose(ana, old.replace("13", "14"));
  await answer(ana, /overwrites the table as it is/);
  await ana.see(/ford.*77.*Ben/, ana.page.locator("dialog"));
  await ana.shot("import-overwrite");
  await ana.type("{Enter}"); // the focus is on Cancel
  await ana.page.locator("dialog").waitFor({ state: "detached" });
  assert.equal(await ana.page.getByRole("button", { name: /^Import/ }).count(), 0);

  // What was agreed to doesn't cover work that comes later.
  await answer(ana, /overwrites the table as it is/);
  await ana.confirm("Overwrite 2 earlier changes");
  await ana.see("Nothing is saved yet");
  commit(dir, "UPDATE plants SET n = 88 WHERE site = 'mill'");
  await ana.press("Import");
  await ana.see("changed since the preview");
  assert.deepEqual(query(dir, "SELECT n FROM plants"), ["2", "77", "1", "88", "13"]);
  await answer(ana, /overwrites the table as it is/);
  await ana.see("Overwrite 3 earlier changes");
  commit(dir, "UPDATE plants SET n = 99 WHERE site = 'bend'");
  await ana.confirm("Overwrite 3 earlier changes");
  await answer(ana, /overwrites 4 earlier changes/);
  await ana.confirm("Overwrite 4 earlier changes");
  await ana.press("Import");
  await ana.see("Imported:");
  assert.deepEqual(query(dir, "SELECT n FROM plants"), ["2", "4", "1", "6", "14"]);
});

test("typing in a setting withdraws the preview", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE other (a TEXT)");
  const ana = await open(dir);
  await choose(ana, "site,n\nweir,13\n");
  await ana.see("Nothing is saved yet");
  const release = await ana.hold("import?*");
  await ana.page.getByLabel("Name of the new table").click();
  await ana.type("{Control+a}sedges");
  assert.equal(await ana.page.getByRole("button", { name: /^Import/ }).count(), 0);
  release();
  await ana.press("Import");
  await ana.see("Imported:");
  assert.deepEqual(query(dir, "SELECT * FROM sedges"), ["weir,13"]);
});

test("the columns of a key are ticked one after another, and stay under the hand", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE other (n INTEGER)");
  const ana = await open(dir);
  const rows = Array.from({ length: 60 }, (_, n) => `site ${n % 3},species ${n},${n}\n`);
  await choose(ana, `site,species,n\n${rows.join("")}`);
  const box = ana.page.getByLabel("site is part of the key");
  await box.focus();
  const before = await box.boundingBox();
  await ana.type(" ");
  await ana.page.getByRole("alert").waitFor();
  await ana.shot("import-key");
  assert.deepEqual(await box.boundingBox(), before);
  await ana.type("{Tab}{Tab} ");
  await ana.see("Nothing is saved yet");
  assert.ok(await ana.page.getByLabel("species is part of the key").evaluate((box) => box === document.activeElement));
  assert.doesNotMatch(await ana.page.locator("main").innerText(), /--\w/);
  await answer(ana, /^Import$/);
  await ana.see("Imported: 60 added");
  assert.match(run(dir, "schema", "plants"), /PRIMARY KEY \(site, species\)/);
});

test("a column that has both 2.5 and 2.50 is given a type by a button, and notes stand above Import", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE other (id INTEGER PRIMARY KEY)");
  const laptop = await open(dir);
  const { page, press, see, shot } = laptop;
  await choose(laptop, "depth (m),n\n2.5,1\n2.50,NA\n2.5,2\n");
  await press("depth (m) is number");
  const importer = page.getByRole("button", { name: "Import", exact: true });
  const [button, note] = [await importer.boundingBox(), await page.locator("main p").filter({ hasText: "NA" }).boundingBox()];
  assert.ok(button && note && note.y < button.y);
  await shot("import-notes");
  await importer.click();
  await see("Imported: 3 added", page.locator(".toast"));
  assert.deepEqual(query(dir, "SELECT * FROM plants ORDER BY 1, 2"), ["2.5,1", "2.5,2", "2.5,NA"]);
});

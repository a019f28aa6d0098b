import assert from "node:assert/strict";
import { readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

// As Excel saves it in much of Europe. Nothing in it says whether the day or the month comes first.
const samples = "\ufeffsample;site;taken;depth;mayflies\r\nS1;Weir;03/04/2026;0,5;12\r\nS2;Ford;05/04/2026;1,25;7\r\nS3;Mill;06/04/2026;0,75;30\r\n";

/**
 * @param {import("./rig.js").Laptop} laptop
 * @param {string} message
 * @param {string} [name]
 */
async function commitAndSync(laptop, message, name) {
  await laptop.press("Sync");
  await laptop.page.getByLabel("What did you do?").fill(message);
  if (name) await laptop.page.getByLabel("Your name").fill(name);
  await laptop.confirm("Commit and sync");
}

test("a survey goes from a spreadsheet to two laptops, through a clash, to a settled result", async (t) => {
  const { root, folder, open } = await rig(t);
  const [host, anaDir, benDir] = [folder("host"), join(root, "ana", "survey"), join(root, "ben", "survey")];

  const ana = await open(folder("ana"));
  await ana.page.getByText("Start a survey").click();
  await ana.press("Create it");
  await ana.page.getByLabel("File to import").setInputFiles({ name: "samples.csv", mimeType: "text/csv", buffer: Buffer.from(samples) });
  await ana.see("say which comes first, with");
  await ana.shot("import-ambiguous");
  await ana.press("day, month, year");
  await ana.page.getByLabel("sample is part of the key").check();
  await ana.see("2026-04-03");
  await ana.shot("import-preview");
  assert.deepEqual(query(anaDir, "SELECT count(*) FROM sqlite_schema"), ["0"], "a preview saves nothing");
  await ana.press("Import");
  await ana.safety("Not committed");
  await ana.inGrid();
  await commitAndSync(ana, "Spring samples", "Ana");
  await ana.safety("Only on this laptop");
  await ana.page.getByLabel("Shared address").fill(host);
  await ana.page.getByLabel("Encrypt it").uncheck();
  await ana.confirm("Connect");
  await ana.safety("Saved");

  const ben = await open(folder("ben"));
  await ben.page.getByText("Copy from an address").click();
  await ben.page.getByLabel("Shared address").fill(host);
  await ben.shot("setup");
  await ben.press("Copy it to this laptop");
  await ben.safety("Saved");

  await ana.edit(0, 4, "14");
  await ana.edit(1, 4, "8");
  await ana.edit(2, 4, "31");
  await commitAndSync(ana, "Recount");
  await ana.safety("Saved");

  await ben.edit(0, 4, "15");
  await ben.edit(1, 4, "9");
  await ben.edit(2, 4, "29");
  await ben.edit(2, 1, "Old mill");
  await ben.go("Changes");
  await ben.see("Old mill", ben.page.locator("td.changed ins"));
  await ben.shot("changes");
  renameSync(host, `${host}-unplugged`);
  await commitAndSync(ben, "Lab counts", "Ben");
  await ben.see("The host can't be reached");
  await ben.safety("Only on this laptop");
  await ben.shot("offline");
  renameSync(`${host}-unplugged`, host);
  await ben.press("Sync");
  await ben.safety("Saved for review");

  await ana.go("Review");
  await ana.press("Check the host");
  await ana.press("See the changes");
  await ana.see("Old mill");
  await ana.shot("waiting");
  await ana.press("Review");
  await ana.see("3 clashes to settle");
  await ana.press("Abort");
  await ana.confirm("Abort");
  await ana.press("Review");
  const first = ana.page.locator(".clash").first();
  await first.waitFor();
  assert.deepEqual(await first.locator(".version h3, .version .one").allTextContents(), ["Before", "12", "SharedAna", "14", "In reviewBen", "15"]);
  assert.ok(await ana.page.getByRole("button", { name: "Finish and sync" }).isDisabled());
  await ana.press("Use another value…", first);
  await ana.page.locator("dialog").getByLabel("mayflies").fill("13");
  await ana.confirm("Use this value");
  await ana.press("Settle all 2…");
  await ana.page.getByLabel("For each of them").selectOption("theirs");
  await ana.see("This settles 2 clashes, and leaves 0");
  await ana.shot("bulk");
  assert.deepEqual(query(anaDir, "SELECT count(*) FROM trail_conflicts"), ["2"], "a preview settles nothing");
  await ana.confirm("Settle them");
  await ana.see("Look over the result");
  await ana.press("Finish and sync");
  await ana.confirm("Commit and sync");
  await ana.safety("Saved");
  await ana.see("Nothing waits for review");

  await ben.press("Sync");
  await ben.safety("Saved");
  await ben.see("settled 3 clashes over your work");
  await ben.page.getByRole("link", { name: "See what was decided" }).click();
  await ben.see("Ana gave another value: 13");
  await ben.see("Ana kept yours: 9");
  await ben.shot("decisions");

  assert.deepEqual(query(benDir, "SELECT * FROM samples"), ["S1,Weir,2026-04-03,0.5,13", "S2,Ford,2026-04-05,1.25,9", "S3,Old mill,2026-04-06,0.75,29"]);
  assert.equal(run(anaDir, "hash"), run(benDir, "hash"));

  await ben.go("samples");
  await ben.cell(0, 4).click();
  await ben.press("This cell's past");
  await ben.see("Spring samples", ben.page.locator(".past"));
  assert.deepEqual((await ben.page.locator(".past .was b").allTextContents()).sort(), ["12", "13", "14", "15"]);
  await ben.shot("past");
  await ben.page.getByRole("link", { name: "Lab counts" }).click();
  await ben.see("Old mill", ben.page.locator(".commit td.changed ins"));
});

test("an export that comes back edited doesn't undo newer work", async (t) => {
  const { root, database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const ana = await open(dir);
  await ana.press("Export");
  await ana.page.getByLabel("Format").selectOption("csv");
  const [download] = await Promise.all([ana.page.waitForEvent("download"), ana.confirm("Export")]);
  const path = join(root, download.suggestedFilename());
  writeFileSync(path, readFileSync(await download.path(), "utf8").replace("Weir", "Upper weir").replace("Mill", "New mill"));
  run(dir, "sql", "UPDATE sites SET name = 'Old ' || name WHERE id > 1");
  run(dir, "commit", "-m", "Rename");

  await ana.go("Import");
  await ana.page.getByLabel("File to import").setInputFiles(path);
  await ana.see("1 clash with newer work");
  await ana.press("Import");
  await ana.press("Keep this", ana.page.getByRole("region", { name: "Incoming" }));
  await ana.press("Finish");
  await ana.confirm("Commit");
  assert.deepEqual(query(dir, "SELECT name FROM sites"), ["Upper weir", "Old Ford", "New mill"]);
});

test("a file that would undo a colleague's work asks what it began as", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  run(dir, "config", "user.name", "Ben");
  run(dir, "sql", "UPDATE sites SET name = 'Old ford' WHERE id = 2");
  run(dir, "commit", "-m", "Rename");
  run(dir, "config", "user.name", "Ana");
  const ana = await open(dir, "#/import");
  await ana.page.getByLabel("File to import").setInputFiles({ name: "sites.csv", mimeType: "text/csv", buffer: Buffer.from("id,name\n1,Upper weir\n2,Ford\n3,Mill\n") });
  await ana.see("Overwrite", ana.page.getByRole("alert"));
  await ana.shot("import-base");
  assert.doesNotMatch(await ana.page.locator("body").innerText(), /export:|--/);
  await ana.page.getByRole("button", { name: /^It began as.*before the change by Ben.*"Rename"/ }).first().click();
  await ana.press("Import");
  await ana.safety("Not committed");
  assert.deepEqual(query(dir, "SELECT name FROM sites"), ["Upper weir", "Old ford", "Mill"]);
});

test("one press says that NA means no value", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE other (a TEXT)");
  const ana = await open(dir);
  await ana.go("Import");
  await ana.page.getByLabel("File to import").setInputFiles({ name: "birds.csv", mimeType: "text/csv", buffer: Buffer.from("ring,mass\nA1,3750\nA2,NA\n") });
  await ana.press("Texts that mean no value: NA");
  await ana.see("Nothing is saved yet");
  await ana.press("Import");
  await ana.see("Imported: 2 added");
  assert.deepEqual(query(dir, "SELECT typeof(mass) FROM birds"), ["integer", "null"]);
});

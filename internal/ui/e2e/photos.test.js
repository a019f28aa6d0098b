// Photos go into cells, travel only to those who open them, and never run.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { crc32, deflateSync } from "node:zlib";
import { commit, give, query, rig, run } from "./rig.js";

const visits = "CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT, photo FILE); INSERT INTO visits (id, site) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Pool'), (4, 'Mill')";

/**
 * Returns a PNG of one colour.
 * @param {number[]} colour
 */
function png(...colour) {
  const [width, height] = [160, 120];
  const word = (/** @type {number} */ n) => Buffer.from(n.toString(16).padStart(8, "0"), "hex");
  /** @type {(kind: string, data: Buffer) => Buffer} */
  const chunk = (kind, data) => Buffer.concat([word(data.length), Buffer.from(kind), data, word(crc32(data, crc32(kind)))]);
  const line = Buffer.from([0, ...Array(width).fill(colour).flat()]);
  return Buffer.concat([Buffer.from("89504e470d0a1a0a", "hex"), chunk("IHDR", Buffer.concat([word(width), word(height), Buffer.from([8, 2, 0, 0, 0])])),
    chunk("IDAT", deflateSync(Buffer.concat(Array(height).fill(line)))), chunk("IEND", Buffer.alloc(0))]);
}

/**
 * Writes a file, and returns the SQL that attaches it.
 * @param {string} root
 * @param {string} name
 * @param {Buffer | string} content
 */
function attached(root, name, content) {
  writeFileSync(join(root, name), content);
  return `attach('${join(root, name)}')`;
}

const cached = (/** @type {string} */ dir) => JSON.parse(run(dir, "files", "--json")).cached.files;

test("a photo is chosen, dropped or pasted, and is saved after its row", async (t) => {
  const { root, database, share, open } = await rig(t);
  const dir = database("Ana", visits);
  const [ben] = share(dir, "Ben");
  const { page, cell, openCell, see, press, type, safety, saved, shot } = await open(dir);
  writeFileSync(join(root, "weir.png"), png(20, 90, 200));
  const choosing = page.waitForEvent("filechooser");
  await openCell(0, 2);
  await (await choosing).setFiles(join(root, "weir.png"));
  await cell(0, 2).locator("canvas").waitFor();
  await give(cell(1, 2), "drop", { "ford.png": png(200, 90, 20), "pool.png": png(20, 200, 90) });
  await cell(2, 2).locator("canvas").waitFor();
  await cell(3, 2).click();
  await give(page.locator(".editor-at-rest textarea"), "paste", { "notes.txt": Buffer.from("by the mill") });
  await see("notes.txt");
  await give(cell(0, 1), "drop", { "lost.png": png(0, 0, 0) });
  await see("A file goes into a column of the type FILE.");
  await press("Add row");
  await type("Bridge{Tab}");
  await give(page.locator("tfoot td").nth(2), "drop", { "bridge.png": png(90, 20, 200) });
  await see("bridge.png", page.locator("tfoot"));
  await type("{Enter}");
  await see("bridge.png", cell(4, 2));
  await saved();
  await shot("photos-grid");
  assert.deepEqual(query(dir, "SELECT photo->>'name' FROM visits"), ["weir.png", "ford.png", "pool.png", "notes.txt", "bridge.png"]);

  run(dir, "commit", "-m", "Photos");
  writeFileSync(join(root, "host", "files"), ""); // so the host takes the rows, and no piece of a file
  await safety("Only on this laptop");
  await press("Sync");
  await see("Your rows are saved on the host, but not all of their files.");
  await safety("Files not saved yet");
  await shot("photos-unsent");
  run(ben, "sync");
  const bens = await open(ben);
  await bens.openCell(0, 2);
  await bens.see("still on the laptop of whoever attached it");

  renameSync(join(root, "host", "files"), join(root, "was-in-the-way"));
  await press("Sync");
  await see("Files sent: 5.");
  await safety("Saved");
  await bens.press("Try again");
  await bens.page.locator("dialog img").waitFor();
  assert.equal(cached(ben), 1);
  const saving = bens.page.waitForEvent("download");
  await bens.page.getByRole("link", { name: "Save" }).click();
  assert.equal((await saving).suggestedFilename(), "weir.png");
  assert.deepEqual(readFileSync(await (await saving).path()), png(20, 90, 200));
  await bens.shot("photos-open");
  await bens.press("Close");
  await bens.cell(0, 2).locator("canvas").waitFor();
  assert.equal(await bens.page.locator("canvas").count(), 1);
  await bens.press("Fetch files");
  await bens.see("On this laptop: 5 files");
  await bens.cell(2, 2).locator("canvas").waitFor();
});

test("a clash shows both photos", async (t) => {
  const { root, database, share, open } = await rig(t);
  const dir = database("Ana", visits);
  const [ben, cai] = share(dir, "Ben", "Cai");
  commit(dir, `UPDATE visits SET photo = ${attached(root, "ana.png", png(20, 90, 200))} WHERE id = 1`);
  commit(ben, `UPDATE visits SET photo = ${attached(root, "ben.png", png(200, 90, 20))} WHERE id = 1`);
  for (const laptop of [dir, ben, cai]) run(laptop, "sync");
  run(cai, "review");
  const { page, shot } = await open(cai, "#/review");
  await page.locator(".version.ours").getByAltText("ana.png").waitFor();
  await page.locator(".version.theirs").getByAltText("ben.png").waitFor();
  await page.waitForFunction(() => [...document.images].filter((image) => image.naturalWidth === 160).length === 2);
  await shot("photos-clash");
});

test("a colleague's page or drawing can only be saved", async (t) => {
  const { root, database, open } = await rig(t);
  const script = "<script>alert(1)</script>";
  const dir = database("Ana", `${visits}; UPDATE visits SET photo = ${attached(root, "page.png", `<!doctype html>${script}`)} WHERE id = 1;
    UPDATE visits SET photo = json_set(${attached(root, "a.svg", `<svg xmlns="http://www.w3.org/2000/svg">${script}</svg>`)}, '$.name', '<b>.svg') WHERE id = 2`);
  const { page, openCell, see, press, opened } = await open(dir);
  for (const [row, text] of query(dir, "SELECT (photo->>'sha256') || '/' || (photo->>'size') FROM visits WHERE id < 3").entries()) {
    await openCell(row, 2);
    await see("This is no picture.");
    await press("Close", page.locator("dialog"));
    assert.equal((await fetch(new URL(`picture/${text}`, opened))).status, 400);
    const { headers } = await fetch(new URL(`save/${text}?name=../../page.html`, opened));
    assert.equal(headers.get("content-type"), "application/octet-stream");
    assert.equal(headers.get("content-disposition"), "attachment; filename=_.._.._page.html");
    assert.match(headers.get("content-security-policy") ?? "", /sandbox/);
  }
  await see("<b>.svg");
});

test("an export takes a colleague's photos along, and an import brings new ones", async (t) => {
  const { root, database, share, open } = await rig(t);
  const dir = database("Ana", `${visits}; UPDATE visits SET photo = ${attached(root, "weir.png", png(20, 90, 200))} WHERE id = 1`);
  const [ben] = share(dir, "Ben");
  const { page, go, press, confirm, see, cell, shot } = await open(ben);
  await press("Export");
  await page.getByLabel("Format").selectOption("csv");
  await page.getByLabel("With the photos").check();
  await shot("photos-export");
  const [download] = await Promise.all([page.waitForEvent("download"), confirm("Export")]);
  await see("Exported 4 rows and 1 file to visits.zip");
  const trip = join(root, "trip");
  assert.equal(spawnSync("python3", ["-m", "zipfile", "-e", await download.path(), trip]).status, 0);
  const table = readFileSync(join(trip, "visits.csv"), "utf8");
  assert.deepEqual(readFileSync(join(trip, table.match(/visits_files\S+\.png/)?.[0] ?? "")), png(20, 90, 200));

  mkdirSync(join(trip, "media"));
  writeFileSync(join(trip, "media", "ford.png"), png(200, 90, 20));
  writeFileSync(join(trip, "visits.csv"), table.replace("Ford,", "Ford,media/ford.png"));
  await go("Import");
  await page.getByLabel("File to import").setInputFiles(join(trip, "visits.csv"));
  await see("give “Folder of the photos”");
  await page.getByLabel("Folder of the photos").fill(trip);
  await see("Nothing is saved yet.");
  await shot("photos-import");
  await press("Import", page.locator(".callout"));
  await see("Imported: 0 added, 1 changed, 0 deleted.");
  await cell(1, 2).locator("canvas").waitFor();
  assert.deepEqual(query(ben, "SELECT photo->>'name' FROM visits WHERE photo IS NOT NULL"), ["weir.png", "ford.png"]);
});

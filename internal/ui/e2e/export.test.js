// Rows leave the page whole, as files and on the clipboard, and an edited file finds its way back.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, query, rig } from "./rig.js";

const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, hex(zeroblob(2000)));
  CREATE TABLE ponds (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER);
  WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1234) INSERT INTO counts SELECT n, n FROM s;
  CREATE VIEW even AS SELECT * FROM counts WHERE n % 2 = 0`;

/**
 * Finishes the open dialog of an export, and returns the download.
 * @param {import("./rig.js").Laptop} laptop
 * @param {string} format
 */
async function download({ page, confirm }, format) {
  await page.getByLabel("Format").selectOption(format);
  return (await Promise.all([page.waitForEvent("download"), confirm("Export")]))[0];
}

test("a query's and a view's rows are counted, copied and downloaded whole", async (t) => {
  const { database, open } = await rig(t);
  const laptop = await open(database("Ana", survey), "#/sql?view=even");
  const { page, see, press, shot } = laptop;
  await see("The first 500 of 617 rows");
  await shot("sql-result");
  await press("Download…");
  const file = await download(laptop, "csv");
  assert.equal(file.suggestedFilename(), "even.csv");
  assert.equal(readFileSync(await file.path(), "utf8").trim().split("\n").length, 618);

  await page.getByLabel("SQL").fill("SELECT 1; SELECT * FROM counts;");
  await press("Run");
  await see("The first 500 of 1,234 rows");
  await page.getByLabel("SQL").fill("SELECT name, id * 2 AS twice FROM sites");
  await press("Run");
  await see("Weir");
  await press("Copy");
  await see("Copied 2 rows");
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), `name\ttwice\nWeir\t2\n${"0".repeat(4000)}\t4\n`);

  await page.getByLabel("SQL").fill("DELETE FROM sites RETURNING id");
  await press("Run");
  await see("Nothing is saved yet");
  assert.equal(await page.getByRole("button", { name: "Download…" }).count(), 0);
});

test("the whole survey goes out as one file, and its edits come back beside newer work", async (t) => {
  const { root, database, open } = await rig(t);
  const dir = database("rivers", survey);
  const laptop = await open(dir);
  const { page, see, press, go } = laptop;
  await press("Export all");
  const file = await download(laptop, "sqlite");
  await see("1,236 rows of 3 tables");
  const path = join(root, file.suggestedFilename());
  await file.saveAs(path);
  const edit = spawnSync("sqlite3", [path, "UPDATE sites SET name = 'Upper weir' WHERE id = 1; DELETE FROM counts WHERE id = 7"], { encoding: "utf8" });
  assert.equal(edit.status, 0, edit.stderr);
  commit(dir, "UPDATE counts SET n = 0 WHERE id = 8");
  await go("Import");
  await page.getByLabel("File to import").setInputFiles(path);
  await see("Upper weir");
  await press("Import, and delete 1 row");
  await see("Imported: 0 added, 1 changed, 1 deleted");
  assert.deepEqual(query(dir, "SELECT name FROM sites WHERE id = 1 UNION ALL SELECT n FROM counts WHERE id IN (7, 8)"), ["Upper weir", "0"]);
});

test("a GeoPackage is downloaded with its points, and a point that was moved comes back", async (t) => {
  const { root, database, open } = await rig(t);
  const dir = database("rivers", `CREATE TABLE sites (name TEXT PRIMARY KEY, longitude REAL, latitude REAL);
    INSERT INTO sites VALUES ('ford', 3, 4), ('weir', -1.5, 52.25)`);
  const laptop = await open(dir);
  const { page, see, press, go } = laptop;
  await press("Export all");
  const file = await download(laptop, "gpkg");
  assert.equal(file.suggestedFilename(), "rivers.gpkg");
  const path = join(root, "renamed.gpkg");
  await file.saveAs(path);
  /** @param {string} sql */
  function sqlite(sql) {
    const { status, stdout, stderr } = spawnSync("sqlite3", [path, sql], { encoding: "utf8" });
    assert.equal(status, 0, stderr);
    return stdout.trim();
  }
  assert.equal(sqlite("PRAGMA application_id"), String(Buffer.from("GPKG").readInt32BE()));
  assert.equal(sqlite("SELECT table_name, geometry_type_name, srs_id FROM gpkg_geometry_columns"), "sites|POINT|4326");
  const point = Buffer.from(sqlite("SELECT hex(geom) FROM sites WHERE name = 'weir'"), "hex");
  const x = point.length - 16;
  assert.deepEqual([point.readDoubleLE(x), point.readDoubleLE(x + 8)], [-1.5, 52.25]);

  point.writeDoubleLE(-1.75, x);
  sqlite(`UPDATE sites SET geom = x'${point.toString("hex")}' WHERE name = 'weir'`);
  commit(dir, "UPDATE sites SET latitude = 5 WHERE name = 'ford'");
  await go("Import");
  await page.getByLabel("File to import").setInputFiles(path);
  await see("-1.75");
  await press("Import");
  await see("Imported: 0 added, 1 changed, 0 deleted");
  assert.deepEqual(query(dir, "SELECT * FROM sites"), ["ford,3.0,5.0", "weir,-1.75,52.25"]);
});

test("a renamed export goes back to its table, and a typed name takes one click", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", survey);
  const laptop = await open(dir, "#/table?name=sites");
  const { page, see, press, go, type } = laptop;
  for (const [table, format] of [["sites", "xlsx"], ["counts", "csv"]]) {
    await go(table);
    await see(table, page.locator("h1"));
    await press("Export");
    const buffer = readFileSync(await (await download(laptop, format)).path());
    await go("Import");
    await page.getByLabel("File to import").setInputFiles({ name: `for Ben.${format}`, mimeType: "application/octet-stream", buffer });
    await see("It would change nothing");
    assert.equal(await page.getByLabel("Import into").inputValue(), table);
    assert.doesNotMatch(await page.locator("body").innerText(), /export:|--/);
  }
  await page.getByLabel("Import into").selectOption("");
  await page.getByLabel("Name of the new table").click();
  await type("{Control+a}spare");
  await press("Import");
  await see("Imported: 1,234 added");
  assert.deepEqual(query(dir, "SELECT count(*) FROM spare"), ["1234"]);
});

test("a table with a photo and no key goes out and comes back under the choices that are offered first", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE visits (site TEXT, photo BLOB); INSERT INTO visits VALUES ('Weir', randomblob(100000)), ('Ford', x'00ff')");
  const { page, press, confirm, see, go } = await open(dir);
  await press("Export");
  const [file] = await Promise.all([page.waitForEvent("download"), confirm("Export")]);
  assert.equal(file.suggestedFilename(), "visits.xlsx");
  assert.doesNotMatch(await page.locator("body").innerText(), /--\w/);
  await go("Import");
  await page.getByLabel("File to import").setInputFiles({ name: "visits.xlsx", mimeType: "application/octet-stream", buffer: readFileSync(await file.path()) });
  await see("It would change nothing");
  assert.doesNotMatch(await page.locator("main").innerText(), /--\w/);
});

test("a search that ignores accents gives its total, and its rows are exported by themselves", async (t) => {
  const { database, open } = await rig(t);
  const laptop = await open(database("Ana", `${survey}; ALTER TABLE counts ADD COLUMN who TEXT; UPDATE counts SET who = iif(n % 10, 'Ana', 'José')`), "#/table?name=counts");
  const { page, type, see, press, confirm, inGrid } = laptop;
  await inGrid();
  await type("{Control+f}jose");
  await see("123 in all", page.locator(".paging"));
  await press("Export");
  await page.getByLabel("leave out the column trail_row").check();
  const [headings, ...lines] = readFileSync(await (await download(laptop, "csv")).path(), "utf8").trim().split(/\r?\n/);
  assert.equal(headings, "id,n,who");
  assert.equal(lines.length, 123);
  assert.ok(lines.every((line) => line.includes("José")));

  await page.getByLabel("Search", { exact: true }).fill("");
  await press("Filter");
  await page.locator("dialog").getByLabel("Column").selectOption("who");
  await page.locator("dialog input").fill("Ana ");
  await confirm("Filter");
  await see("1,111 in all", page.locator(".paging"));
});

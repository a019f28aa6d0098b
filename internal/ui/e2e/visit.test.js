// A visit, its samples and their counts are typed on one screen, by keyboard alone, however late the program answers.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

const codes = ["BA", "DM", "DO", "NL", "OT", "PB", "PP"];
const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Old mill');
  CREATE TABLE species (code TEXT PRIMARY KEY, genus TEXT, species TEXT, taxa TEXT);
  INSERT INTO species VALUES ('BA', 'Baiomys', 'taylori', 'Rodent'), ('DM', 'Dipodomys', 'merriami', 'Rodent'), ('DO', 'Dipodomys', 'ordii', 'Rodent'),
    ('NL', 'Neotoma', 'albigula', 'Rodent'), ('OT', 'Onychomys', 'torridus', 'Rodent'), ('PB', 'Chaetodipus', 'baileyi', 'Rodent'), ('PP', 'Chaetodipus', 'penicillatus', 'Rodent');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER NOT NULL REFERENCES sites, day DATE NOT NULL, weather TEXT CHECK (weather IN ('dry', 'drizzle', 'rain')));
  CREATE TABLE samples (id INTEGER PRIMARY KEY, visit INTEGER NOT NULL REFERENCES visits ON UPDATE CASCADE, stake INTEGER, note TEXT);
  CREATE TABLE counts (id INTEGER PRIMARY KEY, species TEXT NOT NULL REFERENCES species, sample INTEGER REFERENCES samples ON UPDATE CASCADE, n INTEGER NOT NULL)`;
const twoSamples = "INSERT INTO visits VALUES (1, 1, '2026-05-01', 'dry'); INSERT INTO samples VALUES (1, 1, 11, NULL), (2, 1, 12, NULL)";
const counted = "SELECT stake, species, n FROM counts LEFT JOIN samples ON samples.id = sample ORDER BY n";

/**
 * Opens the table visits of a new database.
 * @param {import("node:test").TestContext} t
 * @param {string} sql
 */
async function visits(t, sql) {
  const tools = await rig(t);
  const dir = tools.database("ana", sql);
  const laptop = await tools.open(dir, "#/table?name=visits");
  await laptop.inGrid();
  const section = (/** @type {string} */ name) => laptop.page.getByRole("region", { name, exact: true });
  return { ...tools, ...laptop, dir, section, list: laptop.page.locator(".refused") };
}

for (const pace of ["at once", "only after the last key"]) {
  test(`a visit with three samples and twenty counts goes in without the mouse, when the program answers ${pace}`, async (t) => {
    const { dir, type, hold, kept, see, section, shot, safety } = await visits(t, survey);
    const releases = pace === "at once" ? [] : [await hold("update"), await hold("rows")];
    const expected = [];
    await type("wei{Tab}2026-05-01{Tab}r{Alt+ArrowDown}");
    for (const [stake, many, end] of /** @type {const} */ ([[11, 7, ""], [12, 6, "{Enter}"], [13, 7, "{Tab}by the gate"]])) {
      await type(`${stake > 11 ? "{Alt+ArrowUp}" : ""}${stake}${end}{Alt+ArrowDown}`);
      for (const code of codes.slice(0, many)) {
        expected.push(`Weir,2026-05-01,rain,${stake},${code},${expected.length + 1}`);
        await type(`${code}{Tab}${expected.length}{Enter}`);
      }
    }
    releases.forEach((release) => release());
    await kept();
    await see(/site Weir day 2026-05-01 weather rain.*stake 13 note by the gate/, section("counts").locator("header"));
    await see("7 rows", section("counts").locator("header"));
    await shot("visit");
    await type("{Control+s}The weir{Enter}");
    await safety("Only on this laptop");
    assert.deepEqual(query(dir, `SELECT name, day, weather, stake, species, n FROM counts JOIN samples ON samples.id = sample
      JOIN visits ON visits.id = visit JOIN sites ON sites.id = site ORDER BY n`), expected);
    assert.deepEqual(query(dir, "SELECT (SELECT count(*) FROM visits), (SELECT count(*) FROM samples), count(*) FROM counts"), ["1,3,20"]);
  });
}

test("a second visit follows the first, and the counts of the first leave the screen", async (t) => {
  const { dir, type, kept, see, section } = await visits(t, survey);
  await type("weir{Tab}2026-05-01{Alt+ArrowDown}11{Alt+ArrowDown}BA{Tab}1{Alt+ArrowUp}{Alt+ArrowUp}old{Tab}2026-05-02{Alt+ArrowDown}");
  await see("Select a row of samples", section("counts"));
  assert.equal(await section("counts").locator("tbody tr").count(), 0);
  await type("11{Alt+ArrowDown}DM{Tab}2{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT site, day, species, n FROM counts JOIN samples ON samples.id = sample JOIN visits ON visits.id = visit ORDER BY n"),
    ["1,2026-05-01,BA,1", "2,2026-05-02,DM,2"]);
});

test("the counts of a refused sample go to no other, and follow it once it is corrected", async (t) => {
  const { dir, type, kept, list, shot } = await visits(t, survey);
  await type("weir{Tab}2026-05-01{Alt+ArrowDown}11{Alt+ArrowDown}BA{Tab}1{Enter}{Alt+ArrowUp}1z{Alt+ArrowDown}DM{Tab}2{Enter}DO{Tab}3{Enter}");
  await type("{Alt+ArrowUp}13{Alt+ArrowDown}NL{Tab}4{Enter}");
  await kept();
  assert.deepEqual(query(dir, counted), ["11,BA,1", "13,NL,4"]);
  assert.equal(await list.locator("form").count(), 3);
  await shot("visit-refused");
  await type("{Alt+ArrowUp}{F8}12{Enter}");
  await comesToHold(dir, counted, ["11,BA,1", "12,DM,2", "12,DO,3", "13,NL,4"]);
  await list.waitFor({ state: "hidden" });
});

test("samples that are there already get their counts one after another, and none goes past the last", async (t) => {
  const { dir, type, kept, see, list } = await visits(t, `${survey}; ${twoSamples}; INSERT INTO counts VALUES (1, 'PP', 2, 9)`);
  await type("{ArrowDown}{Alt+ArrowDown}{ArrowUp}{ArrowUp}{Alt+ArrowDown}BA{Tab}1{Alt+PageDown}DM{Tab}2{Enter}{ArrowUp}{ArrowUp}{Tab}3{Alt+PageDown}DO{Tab}4{Enter}");
  await see("There was no row of samples above it", list);
  await kept();
  assert.deepEqual(query(dir, counted), ["11,BA,1", "12,DM,2", "12,PP,3"]);
});

test("a count that is typed while a sync makes two samples trade keys goes to neither by mistake", async (t) => {
  const { dir, share, type, kept, see, list, section, caughtUp } = await visits(t, `${survey}; ${twoSamples}`);
  const [ben] = share(dir, "ben");
  commit(ben, "UPDATE samples SET id = 9 WHERE id = 1; UPDATE samples SET id = 1 WHERE id = 2; UPDATE samples SET id = 2 WHERE id = 9");
  run(ben, "sync");
  await type("{ArrowDown}{Alt+ArrowDown}{ArrowUp}{Alt+ArrowDown}BA{Tab}1");
  await see("stake 12", section("counts").locator("header"));
  run(dir, "sync");
  await caughtUp();
  await type("{Enter}DM{Tab}2{Enter}");
  await kept();
  assert.deepEqual(query(dir, counted), []);
  assert.equal(await list.locator("form").count(), 2);
});

test("Ctrl+Z takes back no count that is out of sight, beneath another sample", async (t) => {
  const { dir, type, kept, see, section } = await visits(t, `${survey}; ${twoSamples}`);
  await type("{ArrowDown}{Alt+ArrowDown}{ArrowUp}{ArrowUp}{Alt+ArrowDown}BA{Tab}1{Enter}DM{Tab}2{Alt+PageDown}DO{Tab}3{Enter}{Control+z}{Control+z}");
  await see("was beneath another row", section("counts"));
  await kept();
  assert.deepEqual(query(dir, counted), ["11,BA,1", "11,DM,2"]);
  await type("{Control+y}{Alt+PageUp}{Control+z}{Alt+PageDown}{Control+z}{Alt+PageUp}{Control+z}");
  await kept();
  assert.deepEqual(query(dir, counted), ["11,BA,1"]);
});

test("the count of a sample that was deleted meanwhile doesn't go to the next that has its key", async (t) => {
  const { dir, type, kept, see, list, section } = await visits(t, `${survey}; ${twoSamples}`);
  await type("{ArrowDown}{Alt+ArrowDown}{ArrowUp}{Alt+ArrowDown}");
  await see("stake 12", section("counts").locator("header"));
  commit(dir, "DELETE FROM samples WHERE id = 2");
  await see("Deleted meanwhile", section("samples"));
  await type("BA{Tab}1{Enter}");
  await see("There was no row of samples above it", list);
  commit(dir, "INSERT INTO samples VALUES (2, 1, 99, NULL)");
  await section("samples").getByRole("gridcell", { name: "99", exact: true }).click();
  await type("{Alt+ArrowDown}DM{Tab}2{Enter}");
  await kept();
  assert.deepEqual(query(dir, counted), ["99,DM,2"]);
  assert.equal(await list.locator("form").count(), 1);
});

test("a longer foreign key is filled in whole, and the rows beneath are there again after a reload", async (t) => {
  const { dir, page, type, kept, section } = await visits(t, `CREATE TABLE visits (site TEXT, day DATE, PRIMARY KEY (site, day));
    CREATE TABLE samples (site TEXT, day DATE, no INTEGER, PRIMARY KEY (site, day, no), FOREIGN KEY (site, day) REFERENCES visits);
    CREATE TABLE counts (site TEXT, day DATE, no INTEGER, taxon TEXT, n COUNTER, FOREIGN KEY (site, day) REFERENCES visits, FOREIGN KEY (site, day, no) REFERENCES samples)`);
  await type("weir{Tab}1-May-26{Alt+ArrowDown}2{Alt+ArrowDown}BA{Tab}5{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM counts"), ["weir,2026-05-01,2,BA,5"]);
  await page.reload();
  await section("counts").waitFor();
  assert.deepEqual(await page.locator(".beneath h2").allInnerTexts(), ["samples", "counts"]);
});

test("a CHECK gives a list to pick from, and letters that begin one of its values save that", async (t) => {
  const { dir, page, type, kept, see, list, shot } = await visits(t, survey);
  await type("1{Tab}2026-05-01{Tab}{F2}");
  await page.getByRole("option", { name: "drizzle" }).waitFor();
  await shot("choices");
  await type("{ArrowDown}{ArrowDown}{Tab}1{Tab}2026-05-02{Tab}R{Enter}1{Tab}2026-05-03{Tab}dr{Enter}1{Tab}2026-05-04{Tab}dry{Enter}");
  await see("That breaks a rule", list);
  await kept();
  assert.deepEqual(query(dir, "SELECT day, weather FROM visits ORDER BY day"), ["2026-05-01,drizzle", "2026-05-02,rain", "2026-05-04,dry"]);
});

test("a species is found by its epithet, two samples of a day are told apart, and typing goes on after a correction", async (t) => {
  const { dir, page, go, type, kept, see, cell, inGrid } = await visits(t, `${survey}; ${twoSamples}`);
  await go("counts");
  await page.getByRole("grid", { name: "counts" }).waitFor();
  await inGrid();
  await type("BA{Tab}1{Tab}2{Enter}{ArrowUp}{ArrowRight}{ArrowRight}22{Enter}merriami{Tab}2{Tab}23{Enter}dip ord{Tab}2{Tab}24{Enter}rodent{Tab}2{Tab}25{Enter}");
  await kept();
  assert.deepEqual(query(dir, counted), ["11,BA,22", "12,DM,23", "12,DO,24"]);
  await see("Weir · 2026-05-01 dry · stake 11", cell(0, 2));
  await see("Weir · 2026-05-01 dry · stake 12", cell(1, 2));
});

test("samples and counts follow their refused visit after a reload too", async (t) => {
  const { dir, page, type, see, kept, list } = await visits(t, survey);
  await type("{Control+Enter}wier{Tab}2026-07-02{Alt+ArrowDown}11{Alt+ArrowDown}BA{Tab}4{Enter}DM{Tab}12{Enter}");
  await see("4 entries not saved");
  await kept();
  await page.reload();
  await list.getByLabel("Value of site").fill("Weir");
  await page.keyboard.press("Enter");
  await comesToHold(dir, counted, ["11,BA,4", "11,DM,12"]);
});

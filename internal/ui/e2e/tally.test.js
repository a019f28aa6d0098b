// New rows are typed or pasted at the foot of the grid, without the mouse.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (123456789012345, 'Weir'), (8, 'Old mill');
  CREATE TABLE species (id INTEGER PRIMARY KEY, genus TEXT, epithet TEXT);
  INSERT INTO species VALUES (1, 'Baetis', 'rhodani'), (2, 'Baetis', 'niger'), (3, 'Gammarus', 'pulex'), (4, 'Asellus', 'aquaticus');
  CREATE TABLE visits (id UUID PRIMARY KEY, day DATE NOT NULL, site INTEGER NOT NULL REFERENCES sites, weather TEXT);
  CREATE TABLE counts (visit UUID REFERENCES visits, species INTEGER REFERENCES species, n INTEGER NOT NULL CHECK (n >= 0), grams REAL, sure BOOLEAN DEFAULT 1, PRIMARY KEY (visit, species));
  CREATE TABLE tally (day DATE, site INTEGER REFERENCES sites, species INTEGER REFERENCES species, n INTEGER, prey INTEGER REFERENCES species)`;

test("a day's tally sheet is typed, corrected, committed and synced without the mouse", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", survey);
  const [ben] = share(dir, "ben");
  const { page, type, saved, see, inGrid, safety, shot } = await open(dir);
  await inGrid();
  await type("{Control+k}vis{Enter}");
  await see("weather");
  await inGrid();
  await type("2026-05-01{Tab}wei{Tab}mist{Enter}");
  await saved();
  await type("{ArrowUp}{Alt+Enter}{Enter}");
  await see("2026-05-01 mist", page.locator(".chips"));
  await inGrid();
  await type("bae rho{Tab}12{Tab}0,5{Enter}gam{Tab}-3{Enter}baetis{Tab}4{Enter}ase{Tab}77{Enter}{Control+z}ase{Tab}7{Tab}{Tab}no{Tab}");
  await saved();
  await safety("Not saved");
  await see("That breaks a rule of counts: n >= 0", page.locator("tbody"));
  await see("“baetis” could be Baetis rhodani or Baetis niger", page.locator("tbody"));
  await shot("tally");
  await type("{F8}3{Tab}{F8}niger{Tab}");
  await type("{Control+s}Counts at the weir{Enter}");
  await safety("Only on this laptop");
  await type("{Control+Shift+s}");
  await safety("Saved");
  run(ben, "sync");
  assert.deepEqual(query(ben, "SELECT message FROM trail_log LIMIT 1"), ["Counts at the weir"]);
  assert.deepEqual(query(ben, "SELECT day, site, species, n, grams, sure + 0 FROM counts JOIN visits ON visit = id ORDER BY species"),
    ["1,12,0.5,1", "2,4,,1", "3,3,,1", "4,7,,0"].map((rest) => `2026-05-01,123456789012345,${rest}`));
});

test("a day or a site that is passed over is the same as above, and nothing else is", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", survey);
  const { page, type, saved, inGrid, hold, shot } = await open(dir, "#/table?name=tally");
  await inGrid();
  const release = await hold("update");
  await type("2026-05-01{Tab}old{Tab}gam{Tab}1{Tab}ase{Enter}{Tab}{Tab}rhod{Tab}2{Enter}{ArrowRight}{ArrowRight}nig{Tab}3{Enter}{Shift+Tab}weir{Tab}{Tab}4{Enter}{Tab}bae");
  release();
  await page.getByRole("option", { name: "niger" }).waitFor();
  await shot("ditto");
  const today = () => new Date().toLocaleDateString("sv");
  const before = today(); // midnight may pass while the key is pressed
  await type("{Escape}{Escape}{Enter}{Enter}{Home}{Control+;}{Enter}");
  await saved();
  const [dated, ...others] = query(dir, "SELECT * FROM tally ORDER BY n");
  assert.ok([`${before},,,,`, `${today()},,,,`].includes(dated), dated);
  assert.deepEqual(others, ["2026-05-01,8,3,1,4", "2026-05-01,8,1,2,", "2026-05-01,8,2,3,", "2026-05-01,123456789012345,,4,"]);
});

test("a half-typed row is not lost by leaving it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", survey);
  const { page, type, see, inGrid, go, press, saved } = await open(dir, "#/table?name=visits");
  await inGrid();
  await type("2026-05-01{Tab}{Tab}rain");
  await go("History");
  await see("site needs a value");
  await see("new row: 2026-05-01, rain");
  await go("visits");
  await see("rain", page.locator("tbody"));
  await page.locator(".refused").getByLabel("Value of site").fill("old mill");
  await press("Save");
  await saved();
  await page.locator("tfoot td").nth(1).click();
  await type("2026-05-02{Tab}8{Control+s}");
  await see("2 added", page.locator("dialog"));
  assert.deepEqual(query(dir, "SELECT day, site, weather FROM visits ORDER BY day"), ["2026-05-01,8,rain", "2026-05-02,8,"]);
});

test("one column of a longer key never replaces another that was typed", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE plots (site TEXT, plot INTEGER, PRIMARY KEY (site, plot)); INSERT INTO plots VALUES ('A', 2), ('B', 1);
    CREATE TABLE t (plot INTEGER, site TEXT, FOREIGN KEY (site, plot) REFERENCES plots)`);
  const { page, type, see, inGrid } = await open(dir, "#/table?name=t");
  await inGrid();
  await type("2{Tab}B");
  await page.locator(".picker").getByRole("option").waitFor();
  await type("{Enter}");
  await see("There is no row of plots with site “B” and plot “2”");
  assert.deepEqual(query(dir, "SELECT count(*) FROM t"), ["0"]);
});

test("Quit asks first if the row that was being typed is refused", async (t) => {
  const { database, open } = await rig(t);
  const { type, see, inGrid, press, hold } = await open(database("ana", survey), "#/table?name=visits");
  await inGrid();
  const release = await hold("update");
  await type("2026-05-01");
  await press("Quit");
  release();
  await see("isn't saved in the tables");
});

test("a sheet pasted into the blank row adds rows, by its headings and its names", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", survey);
  const { type, paste, saved, inGrid, safety } = await open(dir, "#/table?name=tally");
  await inGrid();
  await type("2026-05-01{Tab}weir{Tab}");
  await paste("N\tSpecies\r\n5\tGammarus pulex\r\n\t\r\n6\t1\r\n");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM tally ORDER BY n"), ["2026-05-01,123456789012345,3,5,", "2026-05-01,123456789012345,1,6,"]);
  await type("{Control+z}");
  await safety("Only on this laptop");
  assert.deepEqual(query(dir, "SELECT count(*) FROM tally"), ["0"]);
});

test("Add row goes to the blank row, which keeps a filter's value and no other reference", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE s (id INTEGER PRIMARY KEY); INSERT INTO s VALUES (1), (2), (7), (12);
    CREATE TABLE t (id INTEGER PRIMARY KEY, sample INTEGER NOT NULL REFERENCES s, taxon INTEGER NOT NULL REFERENCES s, n INTEGER, grams REAL);
    INSERT INTO t VALUES (1, 7, 12, 99, NULL)`);
  const filters = JSON.stringify([{ column: "sample", op: "is", value: "7" }]);
  const { type, press, inGrid, kept } = await open(dir, `#/table?${new URLSearchParams({ name: "t", filters })}`);
  await inGrid();
  await press("Add row");
  await type("1{Tab}12{Control+Enter}2{Tab}7{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT sample, taxon, n, grams FROM t ORDER BY taxon"), ["7,1,12,", "7,2,7,", "7,12,99,"]);
});

test("the suggestions leave the box free, so a double click in it picks nothing", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('ADM'), ('DM'), ('DMX');
    CREATE TABLE t (species TEXT REFERENCES species)`);
  const { page, type, inGrid, kept } = await open(dir, "#/table?name=t");
  await inGrid();
  await type("DM");
  await page.getByRole("option", { name: "DMX" }).waitFor();
  await page.getByLabel("Value of species").click({ clickCount: 2 });
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["DM"]);
});

test("search, the list of parents and filters find what the grid shows", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${survey}; ALTER TABLE tally ADD COLUMN month TEXT;
    WITH RECURSIVE s(n) AS (SELECT 10 UNION ALL SELECT n + 1 FROM s WHERE n < 19) INSERT INTO species SELECT n, 'Ephemera', 'no' || n FROM s;
    INSERT INTO tally (site, species, n, month) SELECT 8, id, id, 'July' FROM species; INSERT INTO tally (site, species, n, month) VALUES (8, 3, 50, 'June'), (123456789012345, 3, 60, 'JULY');
    INSERT INTO visits VALUES ('00001700-dcb6-47e7-bbe7-a178239d165a', '2026-05-01', 8, NULL), ('10001700-dcb6-47e7-bbe7-a178239d165a', '2026-05-02', 123456789012345, NULL)`);
  const { page, type, see, press, confirm, inGrid, go, cell } = await open(dir, "#/table?name=tally");
  /** @param {string} text */
  const counted = (text) => page.locator(".paging").getByText(text, { exact: true }).waitFor();
  await inGrid();
  await type("{Control+f}gammarus weir");
  await counted("1 row");
  await type("{Control+a}ephem");
  await see("and more");
  await type("{Control+a}gammarus");
  await counted("3 rows");
  await press("Filter");
  await page.getByLabel("Column").selectOption("month");
  await page.locator("dialog").getByLabel("Value", { exact: true }).fill("july");
  await confirm("Filter");
  await counted("2 rows");
  await page.getByRole("link", { name: "2 rows where species is Gammarus pulex" }).click();
  await see("Gammarus pulex", page.locator(".chip.filter"));
  await counted("2 rows");

  await go("counts");
  await see("grams");
  await inGrid();
  await type("mill");
  await page.getByRole("option", { name: "2026-05-01" }).waitFor();
  assert.equal(await page.locator(".picker").getByRole("option").count(), 1);
  await type("{ArrowDown}{Tab}3{Tab}1{Enter}");
  await see("2026-05-01", cell(0, 0));
});

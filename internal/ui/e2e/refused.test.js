// What can't be saved is refused whole, says why, and is kept until the person has dealt with it.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, numbered, query, rig, run } from "./rig.js";

const sites = `CREATE TABLE sites (code TEXT PRIMARY KEY, river TEXT); INSERT INTO sites VALUES ('marsh', 'Avon'), ('ford', 'Severn'), ('weir', 'Avon');
  CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE); INSERT INTO t (id) VALUES (1), (2), (3), (4)`;

test("fifty new rows of which two are bad add none, until both are corrected", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
  const { page, type, paste, see, press, inGrid, kept, shot } = await open(dir);
  await inGrid();
  await type("{Home}");
  await paste(Array.from({ length: 50 }, (_, n) => `${n + 1}\t${n === 9 || n === 30 ? "x" : 1}\n`).join(""));
  await see("None of the 50 rows was saved. 2 rows have a problem.");
  await see("No rows here yet");
  await shot("block-refused");
  assert.equal(await page.locator(".scroller").evaluate((scroller) => scroller.scrollTop), 0);
  await page.locator(".refused").getByLabel("Value of n").first().fill("2");
  await press("Save all 50 rows");
  await see("1 row has a problem");
  assert.deepEqual(query(dir, "SELECT count(*) FROM t"), ["0"]);
  await kept();
  await page.reload();
  await page.locator(".refused").getByLabel("Value of n").fill("3");
  await press("Save all 50 rows");
  await comesToHold(dir, "SELECT count(*), sum(n) FROM t", ["50,53"]);
});

test("a block is not undone by halves", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(3));
  const { cell, type, paste, see } = await open(dir);
  await cell(0, 1).click();
  await paste("1\n2\n3\n");
  await see("Pasted 3 rows");
  run(dir, "sql", "UPDATE t SET a = 9 WHERE id = 2");
  await type("{Control+z}");
  await see("now holds “9”");
  assert.deepEqual(query(dir, "SELECT a FROM t"), ["1", "9", "3"]);
});

test("refused values outlast a reload and a restart, and go from every tab once they are dealt with", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.type("1O{Enter}{Control+Enter}{Home}3{Tab}many{Enter}");
  const other = await open(dir);
  await other.see("new row: 3, many");
  await first.kept();
  await first.page.reload();
  await first.see("1O", first.cell(0, 1));
  await first.stop();
  const { page, cell, type, see, press, safety } = await open(dir);
  await safety("Not saved");
  await see("many", cell(2, 1));
  await see("1O", cell(0, 1)); // a stored row shows its refused value only once the rows have been read again
  await cell(0, 1).click();
  await type("10{Enter}");
  await page.locator(".refused form").nth(1).waitFor({ state: "detached" });
  await page.locator(".refused").getByLabel("Value of a").fill("30");
  await press("Save");
  await comesToHold(dir, "SELECT id, a FROM t", ["1,10", "2,", "3,30"]);
  await other.safety("Not committed");
});

test("a reference is found by its name, in a cell and in a filter, and never by what only describes it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { page, cell, type, saved, see, press, confirm } = await open(dir, "#/table?name=t");
  await cell(0, 1).click();
  await type("mar{Enter}Weir{Enter}severn");
  await page.getByRole("option", { name: "Severn" }).waitFor();
  await type("{Enter}");
  await see("Do you mean ford (Severn)?");
  await saved();
  assert.deepEqual(query(dir, "SELECT site FROM t WHERE site NOT NULL"), ["marsh", "weir"]);
  await press("Forget it");

  run(dir, "sql", "CREATE TABLE crews (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO crews VALUES (7, 'North'), (8, 'South')");
  run(dir, "sql", "ALTER TABLE t ADD COLUMN crew INTEGER REFERENCES crews; UPDATE t SET crew = 7 + (id = 4)");
  await see("South");
  await press("Filter");
  await page.locator("dialog").getByLabel("Column").selectOption("crew");
  await page.locator("dialog input").fill("sout");
  await confirm("Filter");
  await see("South", page.locator(".chip.filter"));
  await see("1 row", page.locator(".paging"));
});

test("pasted dates are read as Import reads them", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", sites);
  const { cell, paste } = await open(dir, "#/table?name=t");
  await cell(0, 2).click();
  await paste("31/01/2026\n1-May-26\n2026/05/02\n03/04/2026\n");
  await comesToHold(dir, "SELECT day FROM t", ["2026-01-31", "2026-05-01", "2026-05-02", "2026-04-03"]);
});

test("typing where one's own value waits asks which is meant", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", numbered(2));
  const [ben] = share(ana, "Ben");
  commit(ana, "UPDATE t SET a = 11 WHERE id = 1");
  run(ana, "sync");
  commit(ben, "UPDATE t SET a = 12 WHERE id = 1");
  run(ben, "sync");
  const { page, cell, type, saved, see, press, shot } = await open(ben);
  await cell(0, 1).click();
  await type("13{Tab}5{Enter}{ArrowUp}14{Enter}");
  await saved();
  await see("Your “12” waits for review here, and everyone has “11”", page.locator(".refused"));
  await shot("disputed");
  assert.deepEqual(query(ben, "SELECT a, b FROM t WHERE id = 1"), ["11,5"]);
  await press("Replace it for everyone");
  await comesToHold(ben, "SELECT a FROM t WHERE id = 1", ["14"]);
});

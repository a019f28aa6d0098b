// Nothing that was typed, pasted or dropped vanishes, and nobody's value is replaced unseen.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { comesToHold, give, numbered, query, rig, run } from "./rig.js";

const tallies = "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 100)";
const photos = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, photo FILE)";

/**
 * Opens the table t of a new database.
 * @param {import("node:test").TestContext} t
 * @param {string} sql
 */
async function table(t, sql) {
  const tools = await rig(t);
  const dir = tools.database("ana", sql);
  const laptop = await tools.open(dir, "#/table?name=t");
  await laptop.inGrid();
  const { page } = laptop;
  /** Waits until the program has what was refused, and stops it. */
  async function stop() {
    await laptop.kept();
    await laptop.stop();
  }
  return { ...tools, ...laptop, dir, stop, list: page.locator(".refused"), blankCell: (/** @type {number} */ n) => page.locator("tfoot td").nth(n) };
}

test("the correction of a red cell doesn't replace a value that it hid", async (t) => {
  const { dir, cell, type, see, press, caughtUp } = await table(t, `${numbered(2)}; UPDATE t SET a = 30`);
  await cell(0, 1).click();
  await type("3o{Enter}");
  await see("doesn't fit");
  run(dir, "sql", "UPDATE t SET a = 33 WHERE id = 1");
  await caughtUp();
  await type("{ArrowUp}31{Enter}");
  await see("now holds “33”");
  assert.deepEqual(query(dir, "SELECT a FROM t WHERE id = 1"), ["33"]);
  await press("Save");
  await comesToHold(dir, "SELECT a FROM t WHERE id = 1", ["31"]);
});

test("a chosen photo doesn't replace one that came while the chooser was open", async (t) => {
  const { root, dir, page, openCell, see } = await table(t, `${photos}; INSERT INTO t (id) VALUES (1)`);
  for (const name of ["ana.txt", "ben.txt"]) writeFileSync(join(root, name), name);
  const choosing = page.waitForEvent("filechooser");
  await openCell(0, 2);
  const chooser = await choosing;
  run(dir, "sql", `UPDATE t SET photo = attach('${join(root, "ben.txt")}')`);
  await see("ben.txt");
  await chooser.setFiles(join(root, "ana.txt"));
  await see("was changed meanwhile");
  assert.deepEqual(query(dir, "SELECT photo ->> 'name' FROM t"), ["ben.txt"]);
});

test("an addition doesn't take the place of one that was refused", async (t) => {
  const { dir, cell, type, see, press, list } = await table(t, tallies);
  await cell(0, 1).click();
  await type("+3");
  run(dir, "sql", "UPDATE t SET n = n + 5");
  await type("{Enter}");
  await see("now holds “15”");
  await see("105", cell(1, 1));
  await cell(0, 1).click();
  await type("+2{Enter}");
  await comesToHold(dir, "SELECT n FROM t", ["17", "105"]);
  assert.equal(await list.getByLabel("Value of n").inputValue(), "+3");
  await press("Save");
  await see("now holds “17”");
  await press("Save");
  await comesToHold(dir, "SELECT n FROM t", ["20", "105"]);
});

test("an addition in a new row adds to the count that was typed there", async (t) => {
  const { dir, type } = await table(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, m INTEGER)");
  await type("5{Tab}{Shift+Tab}+3{Tab}1{Enter}");
  await type("4{Tab}x{Enter}{ArrowUp}+2{Tab}2{Enter}");
  await comesToHold(dir, "SELECT n, m FROM t ORDER BY m", ["8,1", "6,2"]);
});

test("a refused row, and half a correction, outlast a reload", async (t) => {
  const { dir, page, type, see, press, list, kept } = await table(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
  await press("Add row");
  await type("1o{Control+Enter}");
  await see("doesn't fit", list);
  await see("Not saved", page.locator(".safety"));
  await kept();
  await page.reload();
  await list.getByLabel("Value of n").click();
  await type("{End}{Backspace}2");
  await kept();
  await page.reload();
  await list.getByLabel("Value of n").click();
  await type("{End}3{Enter}");
  await comesToHold(dir, "SELECT n FROM t", ["123"]);
});

test("an undo brings back what was forgotten, and leaves what was saved before it", async (t) => {
  const { dir, cell, type, see, press, saved, list } = await table(t, numbered(2));
  await cell(0, 1).click();
  await type("31{Enter}1o{Enter}");
  await press("Forget it");
  await type("{Control+z}");
  await see("“1o” doesn't fit", list);
  await press("Forget it");
  await cell(0, 1).click();
  await type("{Control+Enter}7{Enter}8o{Enter}{ArrowUp}");
  await see("“8o” doesn't fit", list);
  await type("{Control+Delete}");
  await list.waitFor({ state: "hidden" });
  await type("{Control+z}");
  await see("“8o” doesn't fit", list);
  await saved();
  assert.deepEqual(query(dir, "SELECT a FROM t WHERE a NOT NULL ORDER BY a"), ["7", "31"]);
});

test("a refused row's photo outlasts a cleanup", async (t) => {
  const { root, dir, type, see, blankCell, stop, open } = await table(t, photos);
  await type("1o{Tab}");
  await give(blankCell(2), "drop", { "weir.txt": Buffer.from("the weir") });
  await see("weir.txt");
  await type("{Enter}");
  await stop();
  run(dir, "gc");
  run(dir, "files", "drop");
  const again = await open(dir);
  await again.page.locator(".refused").getByLabel("Value of n").click();
  await again.type("{Control+a}10{Enter}");
  await comesToHold(dir, "SELECT n FROM t", ["10"]);
  assert.deepEqual(query(dir, `SELECT writefile('${join(root, "out.txt")}', photo) FROM t`), ["8"]);
});

test("a refused value follows its row to another key, through a restart", async (t) => {
  const { dir, cell, type, stop, open } = await table(t, "CREATE TABLE t (plot INTEGER, species TEXT, n INTEGER, PRIMARY KEY (plot, species)); INSERT INTO t VALUES (1, 'S1', NULL)");
  await cell(0, 2).click();
  await type("1o{ArrowUp}");
  await cell(0, 1).click();
  await type("S2{Control+Enter}1{Tab}S1{Enter}");
  await stop();
  const again = await open(dir);
  await again.page.locator(".refused").getByLabel("Value of n").click();
  await again.type("{Control+a}10{Enter}");
  await comesToHold(dir, "SELECT species, n FROM t", ["S1,", "S2,10"]);
});

test("two refused cells of a row are both corrected after a restart", async (t) => {
  const { dir, cell, type, stop, open } = await table(t, numbered(2));
  await cell(0, 1).click();
  await type("x{Tab}y{Enter}");
  await stop();
  const again = await open(dir);
  await again.see("x", again.cell(0, 1));
  await again.cell(0, 1).click();
  await again.type("11{Tab}12{Enter}");
  await comesToHold(dir, "SELECT a, b FROM t WHERE id = 1", ["11,12"]);
  await again.safety("Not committed");
});

test("rows and photos that are put into the blank row one after another are all added", async (t) => {
  const { dir, type, paste, see, blankCell } = await table(t, photos);
  await type("{Home}");
  await paste("1\t10\n");
  await see("10", blankCell(1));
  await paste("2\t20\n");
  await type("{Enter}");
  await comesToHold(dir, "SELECT id, n FROM t", ["1,10", "2,20"]);
  for (const name of ["a.txt", "b.txt"]) {
    await give(blankCell(2), "drop", { [name]: Buffer.from(name) });
    await see(name, blankCell(2));
  }
  await type("{Enter}");
  await comesToHold(dir, "SELECT photo ->> 'name' FROM t WHERE photo NOT NULL ORDER BY 1", ["a.txt", "b.txt"]);
});

test("the last of several keys counts in the list's yes or no", async (t) => {
  const { dir, type, list } = await table(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, sure BOOLEAN NOT NULL)");
  await type("{Home}1{Enter}");
  await list.getByLabel("Value of sure").focus();
  await type("yn{Enter}");
  await comesToHold(dir, "SELECT sure + 0 FROM t", ["0"]);
});

test("Esc closes a list of suggestions, and keeps what was typed", async (t) => {
  const { dir, page, type, hold, cell, kept } = await table(t, `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (7, 'Weir'), (8, 'Old mill');
    CREATE TABLE t (note TEXT, site INTEGER REFERENCES sites, n INTEGER)`);
  await type("kept{Tab}7");
  await page.getByRole("option", { name: "Weir" }).waitFor();
  await type("{Escape}");
  assert.equal(await page.getByRole("option", { name: "Weir" }).count(), 0);

  const release = await hold("rows");
  await type("{Backspace}8{Escape}{Tab}5{Enter}"); // before the list has come
  await comesToHold(dir, "SELECT * FROM t", ["kept,8,5"]);
  release();

  await cell(0, 1).click();
  await type("7{Escape}{Tab}6{Escape}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["kept,7,5"]);
});

test("a date or a yes in a new row is saved as it was typed, or refused", async (t) => {
  const { dir, type, see, list } = await table(t, "CREATE TABLE t (day DATE, note TEXT, wet BOOLEAN, dry BOOLEAN)");
  await type("12152026{Enter}061526{Enter}2026-06-15{Tab}{Tab}1{Tab}0{Enter}");
  await see(/12152026.*write a date as/, list);
  await see(/061526.*write a date as/, list);
  await comesToHold(dir, "SELECT day, note, wet + 0, dry + 0 FROM t", ["2026-06-15,,1,0"]);
});

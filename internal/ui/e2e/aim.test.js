// A key goes to the row and the column that the person saw, whatever opens, closes or arrives meanwhile.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, query, rig, run } from "./rig.js";

const blank = "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER)";
const sites = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  INSERT INTO sites (id, name) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill'), (4, 'Pool'), (5, 'Bend')`;
const tally = `CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE, n INTEGER)`;

/**
 * Opens the only table of a new database.
 * @param {import("node:test").TestContext} t
 * @param {string} sql
 */
async function table(t, sql, name = "") {
  const { database, share, open } = await rig(t);
  const dir = database("ana", sql);
  share(dir);
  const laptop = await open(dir, name && `#/table?name=${name}`);
  await laptop.inGrid();
  return { ...laptop, dir, closed: () => laptop.page.locator("dialog").waitFor({ state: "detached" }) };
}

for (const key of ["Control+s", "Control+Shift+s"]) {
  test(`typing goes on after the dialog of ${key} has closed`, async (t) => {
    const { dir, cell, type, closed } = await table(t, numbered(4));
    await cell(0, 1).click();
    await type(`11{Enter}{${key}}First{Enter}`);
    await closed();
    await type("21{Enter}{Backspace}31{Enter}");
    await cell(3, 1).click();
    await type("41{Enter}");
    await comesToHold(dir, "SELECT a FROM t", ["11", "21", "31", "41"]);
  });
}

test("typing goes on after a deletion is cancelled, and after a table is found by name", async (t) => {
  const { dir, page, cell, type, saved, confirm, closed, inGrid } = await table(t, numbered(3));
  await cell(0, 1).click();
  await type("11{Enter}");
  await saved();
  await type("{Control+Delete}");
  await confirm("Cancel");
  await closed();
  await type("21{Enter}{Control+k}t");
  const drawn = page.waitForResponse("**/api/rows");
  await type("{Enter}");
  await drawn;
  await inGrid();
  await cell(2, 1).click();
  await type("31{Enter}");
  await comesToHold(dir, "SELECT a FROM t", ["11", "21", "31"]);
});

test("what is typed while a commit is made reaches the grid, and is not in that commit", async (t) => {
  const { dir, cell, type, hold, closed } = await table(t, numbered(3));
  const release = await hold("commit");
  await cell(0, 1).click();
  await type("11{Enter}{Control+s}First{Enter}21{Enter}3");
  release();
  await closed();
  await type("1{Enter}");
  await comesToHold(dir, "SELECT a FROM t", ["11", "21", "31"]);
  run(dir, "commit", "-m", "Second");
  assert.deepEqual(query(dir, "SELECT message FROM trail_log LIMIT 2"), ["Second", "First"]);
});

test("a commit in mid-row leaves one row", async (t) => {
  const { dir, type, closed } = await table(t, blank);
  await type("1{Tab}2{Tab}{Control+s}Half{Enter}");
  await closed();
  await type("3{Enter}4{Tab}5{Control+s}Half again{Enter}");
  await closed();
  await type("{Tab}6{Tab}7{Tab}8{Tab}9{Enter}");
  await comesToHold(dir, "SELECT a, b, c FROM t", ["1,2,3", "4,5,6", "7,8,9"]);
});

test("Add row begins each row past an automatic key", async (t) => {
  const { dir, press, type } = await table(t, blank);
  await press("Add row");
  await type("11{Tab}22{Tab}33{Control+Enter}44{Tab}55{Tab}66{Enter}");
  await comesToHold(dir, "SELECT a, b, c FROM t ORDER BY a", ["11,22,33", "44,55,66"]);
  assert.deepEqual(query(dir, "SELECT count(*) FROM t WHERE id = 44"), ["0"]);
});

test("on the last page, the row above the blank one is the one that was just typed", async (t) => {
  const { dir, type, saved, caughtUp } = await table(t, `CREATE TABLE t (id UUID PRIMARY KEY, n INTEGER);
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 500) INSERT INTO t SELECT printf('ffffffff-ffff-4fff-bfff-%012d', n), 1000 FROM s`);
  await type("{Control+End}{Control+Enter}1{Enter}2{Enter}");
  await saved();
  run(dir, "sql", "INSERT INTO t VALUES ('ffffffff-ffff-4fff-bfff-ffffffffffff', 1000)");
  await caughtUp();
  await type("{ArrowUp}22{Enter}");
  await comesToHold(dir, "SELECT n, count(*) FROM t GROUP BY n", ["1,1", "22,1", "1000,501"]);
});

test("an undo in a run of Tabs doesn't shift the next row", async (t) => {
  const { dir, type } = await table(t, blank);
  await type("11{Tab}5{Tab}{Control+z}6{Tab}1{Enter}12{Tab}7{Tab}2{Enter}");
  await comesToHold(dir, "SELECT a, b, c FROM t ORDER BY a", ["11,6,1", "12,7,2"]);
  await type("{ArrowUp}{ArrowUp}21{Tab}5{Tab}{Control+z}8{Tab}3{Enter}22{Tab}9{Tab}4{Enter}");
  await comesToHold(dir, "SELECT a, b, c FROM t ORDER BY a", ["21,8,3", "22,9,4"]);
});

test("a day that is passed over is that of the row above, after a paste, an undo or a reload", async (t) => {
  const { dir, page, type, paste, inGrid } = await table(t, tally);
  await type("2026-05-01{Tab}1{Enter}");
  await paste("2026-05-02\t2\n2026-05-03\t3\n");
  await type("{Tab}4{Enter}2026-05-09{Tab}9{Enter}{Control+z}{End}5{Enter}");
  await comesToHold(dir, "SELECT day, n FROM t ORDER BY n", ["2026-05-01,1", "2026-05-02,2", "2026-05-03,3", "2026-05-03,4", "2026-05-03,5"]);
  await page.locator(".safety").getByText("Changes to 5 rows").waitFor();
  await page.reload();
  await inGrid();
  await type("{Control+Enter}{End}6{Enter}");
  await comesToHold(dir, "SELECT day FROM t WHERE n = 6", ["2026-05-03"]);
});

test("a row that is deleted from elsewhere keeps its place, and its value is refused", async (t) => {
  const { dir, page, cell, type, saved, see } = await table(t, sites);
  await cell(0, 2).click();
  await type("one{Enter}two{Enter}");
  await saved();
  run(dir, "sql", "DELETE FROM sites WHERE id = 4");
  await see("Deleted meanwhile");
  await type("three{Enter}four{Enter}five{Enter}");
  await comesToHold(dir, "SELECT note FROM sites", ["one", "two", "three", "five"]);
  assert.equal(await page.locator(".refused").getByLabel("Value of note").inputValue(), "four");
});

test("notes for sites that trade keys are refused, and stay in view", async (t) => {
  const { dir, page, cell, type, see } = await table(t, sites);
  /** @type {(a: number, b: number) => unknown} */
  const trade = (a, b) => run(dir, "sql", `UPDATE sites SET id = 9 WHERE id = ${a}; UPDATE sites SET id = ${a} WHERE id = ${b}; UPDATE sites SET id = ${b} WHERE id = 9`);
  await cell(0, 2).click();
  await type("at the we");
  trade(1, 2);
  await type("ir{Enter}");
  await see("This was typed for “Weir”");
  trade(3, 4);
  await see("Mill", cell(3, 1));
  await type("at the ford{Enter}at the mill{Enter}");
  await see("This was typed for “Ford”");
  await see("This was typed for “Mill”");
  assert.deepEqual(query(dir, "SELECT name, note FROM sites WHERE note NOT NULL"), []);
  const boxes = await page.locator(".refused").getByLabel("Value of note").all();
  assert.deepEqual((await Promise.all(boxes.map((box) => box.inputValue()))).sort(), ["at the ford", "at the mill", "at the weir"]);
});

test("typing that has run past the last row doesn't reach rows that come later", async (t) => {
  const { dir, page, cell, type, saved, see } = await table(t, numbered(2));
  await cell(1, 1).click();
  await type("51{Enter}");
  await saved();
  run(dir, "sql", "INSERT INTO t (id, a) VALUES (3, 300), (4, 400)");
  await see("400", cell(3, 1));
  await type("61{Enter}71{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT a FROM t WHERE id > 1"), ["51", "300", "400"]);
  await page.locator(".refused form").nth(1).waitFor();
});

test("keys that follow a search wait for what it finds", async (t) => {
  const { dir, type, hold } = await table(t, sites);
  const release = await hold("rows");
  await type("{Control+f}mill{Enter}{ArrowDown}{End}9{Enter}");
  release();
  await comesToHold(dir, "SELECT name, note FROM sites WHERE note NOT NULL", ["Mill,9"]);
});

test("quotes in two pasted rows don't make one of them", async (t) => {
  const { dir, page, type, paste, see } = await table(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT)");
  const rows = [["1", '"big one, maybe'], ["2", "small"], ["3", 'pipe 12"'], ["4", "none"]];
  const text = rows.map((row) => `${row.join("\t")}\n`).join("");
  await paste(text);
  await see("they may be one cell or several rows");
  await type("{Escape}");
  await page.locator(".editor-at-rest textarea").evaluate((box, [text, html]) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData("text/plain", text);
    clipboardData.setData("text/html", html);
    box.dispatchEvent(Object.assign(new Event("paste", { bubbles: true, cancelable: true }), { clipboardData }));
  }, [text, `<table>${rows.map((row) => `<tr><td>${row.join("</td><td>")}</td></tr>`).join("")}</table>`]);
  await comesToHold(dir, "SELECT n, length(note) FROM t ORDER BY n", ["1,15", "2,5", "3,8", "4,4"]);
});

test("a name in one column of a longer key doesn't replace another that was typed", async (t) => {
  const { dir, page, type, see, caughtUp } = await table(t, `CREATE TABLE plots (site TEXT, plot INTEGER, name TEXT, PRIMARY KEY (site, plot));
    INSERT INTO plots VALUES ('north', 1, 'North one'), ('north', 2, 'North two'), ('south', 7, 'South seven');
    CREATE TABLE t (plot INTEGER, site TEXT, FOREIGN KEY (site, plot) REFERENCES plots)`, "t");
  await type("2{Tab}sou");
  await page.getByRole("option", { name: "South seven" }).waitFor();
  await caughtUp();
  await type("{Tab}");
  await see("There is no row of plots");
  assert.deepEqual(query(dir, "SELECT count(*) FROM t"), ["0"]);
});

test("undo and redo in an opened cell stay in that cell", async (t) => {
  const { dir, cell, type } = await table(t, `${numbered(3)}; UPDATE t SET a = 3 + 2 * id`);
  await cell(0, 1).click();
  await type("{F2}{Backspace}45{Enter}{F2}{Control+z}{Control+z}{Enter}{F2}12{Control+z}{Control+z}{Control+z}{Control+y}{Enter}");
  await comesToHold(dir, "SELECT a FROM t", ["45", "7", "91"]);
});

test("typing that goes on at once doesn't stop the sync", async (t) => {
  const { dir, cell, type, see, hold, closed } = await table(t, numbered(3));
  const release = await hold("sync");
  await cell(0, 1).click();
  await type("11{Enter}{Control+Shift+s}First{Enter}21{Enter}");
  await closed();
  await comesToHold(dir, "SELECT a FROM t WHERE a NOT NULL", ["11", "21"]);
  release();
  await see("What you had committed is saved on the host");
});

// What is typed into the grid is what is saved, in the cell that it was typed into.
import assert from "node:assert/strict";
import { test } from "node:test";
import { inChromium } from "./browser.js";
import { comesToHold, query, rig, run } from "./rig.js";

const counts = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 7), (2, 1), (3, 3), (4, 4)";

/** @type {(table: string, column: string) => string} */
const withoutValue = (table, column) => `#/table?${new URLSearchParams({ name: table, filters: JSON.stringify([{ column, op: "empty", value: "" }]) })}`;

test("a value that starts like the old one is saved whole, whatever its type", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, c COUNTER, r REAL, d DECIMAL(5,2), s TEXT, j JSON, b BOOLEAN, long TEXT);
    INSERT INTO t VALUES (1, 7, 1, 2, 3, 'a', '4', 0, hex(zeroblob(500))), (2, 7, 1, 2, 3, 'a', '4', 1, hex(zeroblob(500)))`);
  const { cell, type, saved } = await open(dir);
  for (const [n, typed] of ["75", "100", "2.5", "3.25", "ab c", "42", "yes", "0 left"].entries()) {
    await cell(0, n + 1).click();
    await type(`${typed}{Enter}`, 20);
    await saved();
  }
  await cell(1, 1).click();
  await type("75{Tab}100{Tab}2.5{Tab}3.25{Tab}ab c{Tab}42{Tab}0{Tab}0 left{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT id, n, c, r, d, s, j, b + 0, long FROM t"), ["1,75,100,2.5,3.25,ab c,42,1,0 left", "2,75,100,2.5,3.25,ab c,42,0,0 left"]);
});

test("a date is saved as it was typed, or refused", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE); INSERT INTO t VALUES (1, NULL), (2, '2020-01-01'), (3, NULL), (4, NULL), (5, NULL)");
  const { page, cell, type, saved, see, press, shot, safety } = await open(dir);
  await cell(0, 1).click();
  await type("2026-06-15{Enter}12152026{Enter}061526{Enter}03/04/2026{Enter}2026-06-16{Enter}", 10);
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,2026-06-15", "2,2020-01-01", "3,", "4,", "5,2026-06-16"]);
  await see("write a date as");
  await safety("Not saved");
  await shot("refused");
  const refused = page.locator(".refused form");
  assert.equal(await refused.count(), 3);
  await refused.first().getByLabel("Value of day").click();
  await type("{Control+a}2026-12-15{Enter}");
  await see("2026-12-15", cell(1, 1));
  await saved();
  await cell(2, 1).click();
  await type("2026-06-17{Enter}");
  await saved();
  await press("Forget it");
  await safety("Not committed");
  assert.deepEqual(query(dir, "SELECT * FROM t WHERE id IN (2, 3, 4)"), ["2,2026-12-15", "3,2026-06-17", "4,"]);
});

test("an arrow saves a cell and moves on", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (5), (6), (7), (56), (567);
    CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, s TEXT, site INTEGER REFERENCES sites); INSERT INTO t (id) VALUES (1), (2), (3)`);
  const { cell, type, saved } = await open(dir, "#/table?name=t");
  await cell(0, 1).click();
  await type("5{ArrowDown}6{ArrowDown}7{ArrowRight}c{ArrowUp}b{ArrowUp}a{ArrowRight}", 10);
  await type("5{ArrowDown}6{ArrowDown}7{Enter}", 100);
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,5,a,5", "2,6,b,6", "3,7,c,7"]);

  const long = "a note that is too long for one line of the box";
  await cell(1, 2).click();
  await type(`${long}{ArrowDown}${long}!{Enter}`);
  await saved();
  assert.deepEqual(query(dir, "SELECT s FROM t WHERE id > 1"), [long, `${long}!`]);

  // In a cell that was opened, they move the caret.
  await cell(0, 2).click();
  await type("{F2}{End}c{ArrowLeft}b{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT s FROM t WHERE id = 1"), ["abc"]);
});

test("rows stay in place while they are typed out of their filter or their order", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER); INSERT INTO t (id) VALUES (1), (2), (3)");
  const { page, cell, type, saved, see, press, shot } = await open(dir, withoutValue("t", "a"));
  await cell(0, 1).click();
  await type("10{Tab}");
  await see("Edited rows keep their places");
  await type("20{Tab}30{Enter}40{Tab}50{Tab}60{Enter}", 60);
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,10,20,30", "2,40,50,60", "3,,,"]);
  await shot("steady");
  await press("Update the list");
  await cell(1, 0).waitFor({ state: "detached" });

  await press("Remove this filter");
  await cell(2, 0).waitFor();
  await press("a");
  await page.locator("[aria-sort=ascending]").waitFor();
  await cell(0, 1).click();
  await type("99{Enter}");
  await see("Edited rows keep their places");
  await type("98{Enter}97{Shift+Tab}8{Tab}{Tab}96{Enter}", 60);
  await saved();
  assert.deepEqual(query(dir, "SELECT id, a, b FROM t"), ["1,98,20", "3,99,", "8,97,96"]);
});

test("Tab goes on from a date, from a cleared cell, and with no editor open", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE, a INTEGER, note TEXT, b INTEGER, kept INTEGER, c INTEGER);
    INSERT INTO t VALUES (1, NULL, NULL, 'old', NULL, 5, NULL)`);
  const { cell, type, saved } = await open(dir);
  await cell(0, 1).click();
  await type("2026-06-15{Tab}10{Tab}{Delete}{Tab}20{Tab}{Tab}30{Enter}", 10);
  await saved();
  assert.deepEqual(query(dir, "SELECT *, note IS NULL FROM t"), ["1,2026-06-15,10,,20,5,30,1"]);
});

test("picking a parent sets every column of its key", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE plots (site TEXT, plot INTEGER, name TEXT, PRIMARY KEY (site, plot));
    INSERT INTO plots VALUES ('A', 1, 'Alder'), ('A', 2, 'Ash'), ('B', 1, 'Beech'), ('B', 2, 'Birch');
    CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, plot INTEGER, FOREIGN KEY (site, plot) REFERENCES plots);
    INSERT INTO t VALUES (1, 'A', 1), (2, 'A', 1), (3, 'A', 1)`);
  const { page, cell, type, saved, shot, openCell } = await open(dir, "#/table?name=t");
  const birch = page.getByRole("option", { name: "Birch" });
  await cell(0, 1).click();
  await type("birch");
  await birch.waitFor();
  await shot("picker");
  await type("{ArrowDown}{Enter}");
  await type("{Enter}birch");
  await birch.waitFor();
  await type("{ArrowDown}{Tab}");
  await openCell(2, 2);
  await birch.click();
  await type("{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,B,2", "2,B,2", "3,B,2"]);
});

test("a key that is corrected in the grid merges as one that SQL corrected", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", counts);
  const [ben] = share(dir, "ben");
  const { cell, type, saved } = await open(dir);
  await cell(0, 0).click();
  await type("10{Tab}70{Enter}");
  await saved();
  run(dir, "sync", "-m", "Renumber");
  run(ben, "sql", "UPDATE t SET n = 8 WHERE id = 1");
  run(ben, "sync", "-m", "Recount");
  run(dir, "review");
  run(dir, "resolve", "--theirs");
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE id IN (1, 10)"), ["8"]);
});

test("no key is lost while saves wait, and a refusal moves no other value", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", counts);
  const { page, cell, type, saved, see, hold, go, press, confirm } = await open(dir);
  const release = await hold("update");
  await cell(0, 1).click();
  await type("11{Enter}2x{Enter}33{Enter}44{ArrowUp}34{Shift+Tab}30{Tab}35{ArrowDown}45");
  run(dir, "sql", "UPDATE t SET n = 99 WHERE id = 1");
  await go("History"); // with the last one still in the editor
  await go("Changes");
  release();
  await see("now holds “99”");
  await see("2x", page.locator(".refused"));
  await press("Commit…");
  await see("This leaves out 2 values");
  await type("Counts");
  await confirm("Commit");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,99", "2,1", "4,45", "30,35"]);
  assert.match(run(dir, "status", "--json"), /"clean":true/);
});

test("what was typed as the program ceased to answer is kept, and the typing goes on once it answers again", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", counts);
  const { page, cell, type, see, press } = await open(dir);
  const notice = page.getByRole("dialog", { name: "tabletrail has stopped" });
  await cell(0, 1).click();
  await type("11");
  await page.route("**/api/*", (route) => route.abort());
  await see("n of id 1: 11", notice);
  await type("99{Enter}");
  await page.unroute("**/api/*");
  await notice.waitFor({ state: "detached" });
  await press("Save", page.locator(".refused form"));
  await cell(1, 1).click();
  await type("22{Enter}");
  await comesToHold(dir, "SELECT n FROM t", ["11", "22", "3", "4"]);
});

test("rows that arrive late don't disturb the typing", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", counts);
  const { page, cell, type, saved, hold, see } = await open(dir);
  await cell(0, 1).click();
  const release = await hold("rows");
  await Promise.all([page.waitForRequest("**/api/rows"), type("11{Enter}")]);
  await type("22{ArrowUp}12{Enter}{ArrowDown}3");
  run(dir, "sql", "INSERT INTO t VALUES (0, 0)");
  release();
  await type("3{Enter}44{Enter}", 50);
  await saved();
  await see("0", cell(4, 0));
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["0", "12", "22", "33", "44"]);
});

test("the clipboard and a character of several code units start a cell as a key does", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, s TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c')");
  const { cell, type, paste, saved } = await open(dir);
  await cell(0, 1).click();
  await type("🐟 2{Enter}");
  await paste("from a sheet\r\n");
  await type("{Enter}{Control+z}{Control+y}");
  await saved();
  assert.deepEqual(query(dir, "SELECT s FROM t"), ["🐟 2", "from a sheet", "c"]);
});

inChromium("an input method and a dead key start a cell as a key does", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, s TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e')");
  const { page, cell, type, saved } = await open(dir);
  const device = await page.context().newCDPSession(page);
  /** @param {string} text */
  const compose = (text) => device.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  await cell(0, 1).click();
  await compose("かわ");
  for (const key of ["ArrowDown", "Enter"]) await device.send("Input.dispatchKeyEvent", { type: "rawKeyDown", key, windowsVirtualKeyCode: 229 });
  await page.keyboard.insertText("川");
  await type("{Enter}");
  await compose("´");
  await page.keyboard.insertText("é");
  await type("tang{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT s FROM t"), ["川", "étang", "c", "d", "e"]);
});

test("a long value is never saved cut short, however slowly it loads", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, s TEXT); INSERT INTO t VALUES (1, hex(zeroblob(500))), (2, hex(zeroblob(500))), (3, NULL)");
  const { page, cell, type, saved, hold } = await open(dir);
  const release = await hold("row");
  await cell(0, 1).click();
  await type("{F2}{Enter}{F2}");
  release();
  await page.waitForFunction(() => /** @type {HTMLTextAreaElement} */ (document.activeElement).value.length === 1000);
  await type("{Control+End}!{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT length(s) FROM t WHERE id < 3"), ["1000", "1001"]);
});

test("random typing beside another writer, over a slow link, ends as a model of the grid says", async (t) => {
  const { database, open } = await rig(t);
  const [height, width] = [12, 3];
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER, other COUNTER DEFAULT 0);
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < ${height}) INSERT INTO t (id) SELECT n FROM s`);
  const { page, cell, type, saved } = await open(dir, withoutValue("t", "a"));
  let seed = 1;
  /** @param {number} n */
  const random = (n) => (seed = (seed * 48271) % 2147483647) % n;
  let calls = 0;
  await page.route("**/api/*", (route) => setTimeout(() => route.continue().catch(() => {}), (calls++ * 37) % 60));
  /** @type {[string, number, number][]} */
  const moves = [["Enter", 1, 0], ["ArrowDown", 1, 0], ["ArrowUp", -1, 0], ["Tab", 0, 1], ["ArrowRight", 0, 1], ["Shift+Tab", 0, -1], ["ArrowLeft", 0, -1]];
  const model = Array.from({ length: height }, () => Array(width).fill(""));
  let [r, c] = [0, 0];
  let tabbedFrom = -1;
  await cell(0, 1).click();
  for (let n = 1; n <= 200; n++) {
    const possible = moves.filter(([, down, right]) => model[r + down]?.[c + right] !== undefined);
    const [key, down, right] = possible[random(possible.length)];
    model[r][c] = random(8) === 0 ? "" : String(random(1000));
    await type(`${model[r][c] || "{Delete}"}{${key}}`);
    r += down;
    const from = c;
    c = key === "Enter" && tabbedFrom >= 0 ? tabbedFrom : c + right;
    if (!key.endsWith("Tab")) tabbedFrom = -1;
    else if (key === "Tab" && tabbedFrom < 0) tabbedFrom = from;
    if (n % 20 === 0) run(dir, "sql", "UPDATE t SET other = other + 1");
    if (n % 50 === 0) await saved();
  }
  assert.deepEqual(query(dir, "SELECT a, b, c, other FROM t"), model.map((row) => `${row},10`));
  assert.equal(await page.locator(".refused form").count(), 0);
});

test("a press on a button counts, though the tables change before it is let go", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", counts);
  run(dir, "sql", "UPDATE t SET n = 8 WHERE id = 1");
  const { page, go, see } = await open(dir);
  await go("Changes");
  await see("1 changed");
  run(dir, "sql", "UPDATE t SET n = 9 WHERE id = 2");
  await page.evaluate(async () => {
    // It is found in the turn of the press, since a status may have it drawn anew at any moment before.
    const [button] = [...document.querySelectorAll("button")].filter(({ textContent }) => textContent === "Commit…");
    button.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true }));
    dispatchEvent(new Event("focus")); // which asks for the status
    await new Promise((resolve) => setTimeout(resolve, 500));
    button.dispatchEvent(new PointerEvent("pointerup", { bubbles: true }));
    if (button.isConnected) button.click();
  });
  await see("2 changed", page.locator("dialog"));
});

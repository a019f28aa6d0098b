// The grid does what a spreadsheet does: blocks, the clipboard, undo, and a pinned key.
import assert from "node:assert/strict";
import { test } from "node:test";
import { readBlock, writeBlock } from "../static/js/clipboard.js";
import { inChromium } from "./browser.js";
import { query, rig, run } from "./rig.js";

const small = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, s TEXT); INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c'), (4, 40, 'd')";
const untouched = ["1,10,a", "2,20,b", "3,30,c", "4,40,d"];

/** @param {number} rows */
const long = (rows) => `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER);
  WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < ${rows}) INSERT INTO t (id) SELECT n FROM s`;

test("any block comes back from the clipboard as it went", () => {
  const cells = [null, "", "a", '"', '"a"', 'a"b', "\t", "two\nlines", "\r\n", " x ", '""', '"\t"'];
  for (const a of cells) {
    for (const b of cells) {
      for (const block of [[[a, b]], [[a], [b]], [[a, b], [b, a]]]) assert.deepEqual(readBlock(writeBlock(block)), block);
    }
  }
  assert.deepEqual(readBlock('"Big" pond\t"Ann"\r\n5" pipe\t\r\n'), [['"Big" pond', '"Ann"'], ['5" pipe', null]]);
});

test("a block that can be read in two ways changes nothing", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${small}; ALTER TABLE t ADD COLUMN r REAL`);
  const { cell, paste, see, saved } = await open(dir);
  await cell(0, 2).click();
  await paste('ant\t1\n"\t2\n"\t3\n');
  await see("only a ditto mark");
  await cell(0, 3).click();
  await paste("1.234\n2,5\n");
  await see("1.234 may mean 1234");
  await paste("1.234\n2.5\n");
  await see("Pasted 2 rows");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,10,a,1.234", "2,20,b,2.5", "3,30,c,", "4,40,d,"]);
});

test("a block is copied whole, and its text stays text", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${small}; UPDATE t SET s = '=1+1' WHERE id = 1; UPDATE t SET s = hex(zeroblob(300)), n = NULL WHERE id = 3; UPDATE t SET s = '' WHERE id = 2`);
  const { page, cell, type, see, saved } = await open(dir);
  /** @param {string} form */
  async function copied(form) {
    await page.evaluate((form) => addEventListener("paste", (event) => {
      event.preventDefault();
      event.stopPropagation();
      document.body.dataset.pasted = event.clipboardData?.getData(form);
    }, { capture: true, once: true }), form);
    await type("{Control+v}");
    return (await page.locator("body").getAttribute("data-pasted")) ?? "";
  }
  await cell(0, 1).click();
  await type("{Shift+ArrowRight}{Shift+ArrowDown}{Control+c}");
  await see("Copied 4 cells");
  assert.equal(await copied("text/plain"), '10\t=1+1\n20\t""\n');
  assert.match(await copied("text/html"), /<td>10<\/td><td [^>]*mso-number-format[^>]*>=1\+1</);

  await cell(1, 1).hover();
  await page.mouse.down();
  await cell(2, 2).hover();
  await page.mouse.up();
  await cell(3, 2).click({ modifiers: ["Shift"] });
  await type("{Control+c}");
  await see("Copied 6 cells");
  assert.equal(await copied("text/plain"), `20\t""\n\t${"0".repeat(600)}\n40\td\n`);
  await cell(0, 1).click();
  await type("{Control+v}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n, length(s) FROM t"), ["20,0", ",600", "40,1", "40,1"]);
  await type("{Control+z}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n, length(s) FROM t"), ["10,4", "20,0", ",600", "40,1"]);
});

test("a pasted block is saved whole or not at all, and is one step to undo", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", small);
  const { page, cell, type, paste, saved, see, shot, safety } = await open(dir);
  await cell(1, 1).click();
  await paste('21\t"x\ty"\r\nmany\tkept\r\n41\t\r\n');
  await see("None of the 3 rows was saved. 1 row has a problem.");
  await see("“many” doesn't fit n");
  await safety("Not saved");
  await shot("pasted");
  assert.deepEqual(query(dir, "SELECT * FROM t"), untouched);
  assert.deepEqual(await page.locator("tbody td.number:nth-of-type(2)").allTextContents(), ["10", "20", "30", "40"]);
  assert.doesNotMatch(await page.locator("body").innerText(), /Pasted/);
  await type("{F8}31{Enter}");
  await safety("Not committed");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,10,a", '2,21,"x\ty"', "3,31,kept", "4,41,"]);
  await type("{Control+z}{Control+z}");
  await safety("Only on this laptop");
  assert.deepEqual(query(dir, "SELECT * FROM t"), untouched);

  for (const [block, why] of [["1\n2\n3\n4\n", "the block has 4 rows, and there is room for 3"], ["1\t2\t3\n", "3 columns wide"], ["1\n".repeat(2001), "the most is 2,000"]]) {
    await cell(1, 1).click();
    await paste(block);
    await see(why);
  }
  assert.deepEqual(query(dir, "SELECT * FROM t"), untouched);
});

test("a block is cleared, cut, filled with one value, and filled down", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", small);
  const { cell, type, paste, saved } = await open(dir);
  /** @param {string[]} rows */
  async function holds(...rows) {
    await saved();
    assert.deepEqual(query(dir, "SELECT n, s FROM t"), rows);
  }
  await cell(0, 1).click();
  await type("{Shift+End}{Shift+ArrowDown}{Control+x}{Escape}{ArrowDown}{ArrowDown}{Control+v}");
  await holds(",", ",", "10,a", "20,b");
  await type("{Control+Home}{ArrowRight}{Control+Shift+ArrowDown}{Control+Shift+ArrowDown}");
  await paste("7\r\n");
  await holds("7,", "7,", "7,a", "7,b");
  await type("{End}x{ArrowUp}{Escape}{Shift+ArrowDown}{Shift+ArrowDown}{Control+d}{Control+End}{Control+d}");
  await holds("7,x", "7,x", "7,x", "7,x");
  await type("{Shift+ArrowUp}{Shift+ArrowLeft}{Delete}");
  await holds("7,x", "7,x", ",", ",");
});

test("undo and redo keep their places among keys that wait, and replace nothing unseen", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", small);
  const { page, cell, type, saved, hold, see, go, inGrid, press, confirm } = await open(dir);
  const release = await hold("update");
  await cell(0, 0).click();
  await type("9{ArrowRight}11{Enter}22{Enter}oops{Enter}{Control+z}{Control+z}23{Enter}5{Control+z}{Control+z}{Control+y}");
  release();
  await saved();
  assert.deepEqual(query(dir, "SELECT id, n FROM t"), ["2,23", "3,30", "4,40", "9,11"]);
  assert.equal(await page.locator(".refused form").count(), 0);

  await go("History");
  await page.locator(".tables a").click();
  await inGrid();
  await type("{Control+z}{Control+z}{Control+z}{Control+z}");
  await see("nothing to undo");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), untouched);

  await type("{Control+Shift+z}{Control+y}");
  await saved();
  run(dir, "sql", "UPDATE t SET n = 99 WHERE id = 9");
  await type("{Control+z}");
  await see("changed meanwhile, and now holds “99”");
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE id = 9"), ["99"]);
  await press("Forget it");

  await page.getByRole("gridcell", { name: "40" }).click();
  await type("{Control+Delete}");
  await see("Delete id 4 · d?");
  await confirm("Delete 1 row");
  await inGrid();
  await type("{Control+z}");
  await see("40", page.locator("tbody"));
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t WHERE id = 4"), ["4,40,d"]);
});

test("random edits, pastes and new rows are undone to the start, and redone to the end", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (a INTEGER, b INTEGER UNIQUE, s TEXT); INSERT INTO t VALUES (1, 1, 'a'), (2, 2, ''), (3, 3, hex(zeroblob(300)))");
  const { page, cell, type, paste, saved } = await open(dir);
  const contents = () => query(dir, "SELECT * FROM t ORDER BY a, b, s");
  const before = contents();
  let seed = 7;
  /** @param {number} n */
  const random = (n) => (seed = (seed * 48271) % 2147483647) % n;
  let calls = 0;
  await page.route("**/api/*", (route) => setTimeout(() => route.continue().catch(() => {}), (calls++ * 37) % 40));
  await cell(0, 0).click();
  for (let n = 0; n < 40; n++) {
    await type(`{Control+Home}${"{ArrowDown}".repeat(random(2))}${"{ArrowRight}".repeat(random(2))}`);
    await [
      () => type(`${random(9)}{Enter}`), () => paste(`${random(9)}\t${random(9)}\nx\t${random(9)}\n`), () => paste(`${random(9)}\t${random(9)}\n${random(9)}\t\n`),
      () => type(`{Control+Enter}${random(9)}{Tab}${random(30)}{Enter}`), () => type("{Shift+End}{Delete}"),
    ][random(5)]();
  }
  await saved();
  const after = contents();
  await type("{Control+z}".repeat(40));
  await page.getByRole("status", { name: "Is my work safe?" }).getByText("Only on this laptop").waitFor();
  assert.deepEqual(contents(), before);
  await type("{Control+y}".repeat(40));
  await saved();
  assert.deepEqual(contents(), after);
});

test("typing goes on past the end of a page, and a reload stays on its page", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", long(450));
  const { page, cell, type, saved, see, press, hold } = await open(dir);
  await cell(97, 1).click();
  await type("1{Enter}");
  await cell(199, 0).waitFor();
  await type("2{Enter}3{Enter}4{Enter}5{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t WHERE n > 0"), ["98,1", "99,2", "100,3", "101,4", "102,5"]);
  await see("1–200 of 450");
  await press("Next page");
  await see("201–300 of 450");
  await page.reload();
  await see("201–300 of 450");

  // If the next rows are late, the values wait for them.
  const release = await hold("rows");
  await cell(99, 1).click();
  await type("6{Enter}7{Enter}");
  release();
  await cell(199, 0).waitFor();
  await type("8{Enter}");
  await see("8", cell(101, 1));
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t WHERE n > 5"), ["300,6", "301,7", "302,8"]);
});

test("a long block is typed on and scrolled through, though only the rows near the eye are drawn", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)");
  const { page, cell, type, paste, saved, see, inGrid } = await open(dir);
  await inGrid();
  await type("{Home}");
  await paste(Array.from({ length: 700 }, (_, n) => `${n + 1}\t0\n`).join(""));
  await see("700", cell(699, 0));
  await saved();
  assert.ok(await page.locator("tbody td").count() < 1000);
  await type("{ArrowUp}{End}7{Enter}{Control+Home}{End}1{Enter}");
  await cell(1, 1).hover();
  await page.mouse.wheel(0, 350 * 32);
  await see("360", cell(359, 0));
  await type("2{Enter}");
  await see("2", cell(1, 1));
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t WHERE n > 0"), ["1,1", "2,2", "700,7"]);
});

test("the key stays in sight in a wide table, in the grid, Changes and History", async (t) => {
  const { database, open } = await rig(t);
  const readings = Array.from({ length: 30 }, (_, n) => `reading_${n} REAL`).join(", ");
  const dir = database("ana", `CREATE TABLE t (note TEXT, site TEXT, day DATE, ${readings}, PRIMARY KEY (site, day)); INSERT INTO t (site, day) VALUES ('Weir', '2026-05-01')`);
  const { page, cell, type, saved, go, shot } = await open(dir);
  /** @param {string[]} texts */
  async function inSight(...texts) {
    for (const text of texts) {
      await page.waitForFunction((text) => [...document.querySelectorAll("main tbody td")].some((td) => {
        const { x, y, width } = td.getBoundingClientRect();
        return td.textContent?.endsWith(text) && [3, width - 3].every((dx) => td.contains(document.elementFromPoint(x + dx, y + 10)));
      }), text);
    }
  }
  await cell(0, 0).click();
  await type("{End}3,5{Tab}");
  await saved();
  await inSight("Weir", "2026-05-01", "3.5");
  await shot("pinned");
  await type(`${"{ArrowLeft}".repeat(20)}4.5{Tab}`);
  await inSight("Weir", "4.5");
  await type("{Control+z}");
  await saved();
  assert.deepEqual(query(dir, "SELECT reading_10, reading_29 FROM t"), [",3.5"]);
  await go("Changes");
  await inSight("Weir", "2026-05-01", "3.5");
  run(dir, "commit", "-m", "Read");
  await go("History");
  await inSight("Weir", "3.5");
});

inChromium("Ctrl+Z undoes on a keyboard without Latin letters", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", small);
  const { page, cell, type, see, saved } = await open(dir);
  await cell(0, 1).click();
  await type("11{Enter}");
  const device = await page.context().newCDPSession(page);
  await device.send("Input.dispatchKeyEvent", { type: "rawKeyDown", key: "я", code: "KeyZ", modifiers: 2 });
  await see("Undone");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), untouched);
});

// The grid treats a table as whole, whichever of its rows are loaded.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, query, rig, run } from "./rig.js";

/** @type {(n: number, line: (n: number) => string) => string} */
const lines = (n, line) => Array.from({ length: n }, (_, i) => `${line(i + 1)}\n`).join("");

test("a new row, one's own or another's, never stands between two rows that are typed down", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(140));
  const { cell, type, saved, inGrid, hold, shot, see } = await open(dir);
  await inGrid();
  await type("{Control+Enter}{Home}500{Tab}9{Enter}");
  await saved();
  run(dir, "sql", "INSERT INTO t (id) VALUES (0)");
  await see("of 142");
  await shot("gap");
  const release = await hold("rows");
  await cell(97, 1).click();
  await type("98{Enter}99{Enter}100{Enter}101{Enter}102{Enter}");
  release();
  await comesToHold(dir, "SELECT id, a FROM t WHERE a > 0", ["98,98", "99,99", "100,100", "101,101", "102,102", "500,9"]);
});

test("a paste goes on into rows that aren't loaded, and the keys after it wait", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1600));
  const { cell, type, paste, hold, see, saved } = await open(dir);
  await cell(0, 1).click();
  const release = await hold("rows");
  await paste(lines(1500, String));
  await type("{ArrowRight}7{Enter}8{Enter}");
  release();
  await comesToHold(dir, "SELECT count(a), sum(a = id), sum(b * id) FROM t", ["1500,1500,23"]);
  await saved();
  await type("{ArrowLeft}");
  await paste(lines(1599, String));
  await see("there is room for 1,598");
  await type("{Control+z}{Control+z}{Control+z}");
  await comesToHold(dir, "SELECT count(a), count(b) FROM t", ["0,0"]);
});

test("Ctrl+A copies every row from any page, and changes no more than it may", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${numbered(7000)}; UPDATE t SET a = id * 2`);
  const { page, cell, type, see, clipboard } = await open(dir);
  await page.getByLabel("Place in the table").fill("3500");
  await see("3,501–3,600");
  await cell(1, 1).click();
  await type("{Control+a}{Control+c}");
  await see("Copied 21,000 cells");
  assert.equal(await clipboard(), lines(7000, (n) => `${n}\t${2 * n}\t`));
  await type("{Delete}");
  await see("more than 2,000 rows are selected");
  assert.deepEqual(query(dir, "SELECT count(a) FROM t"), ["7000"]);
});

test("Ctrl+End, Ctrl+Home and a selection to the foot reach the table's own ends", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(450));
  const { page, cell, type } = await open(dir);
  await cell(0, 1).click();
  await page.route("**/api/rows", (route) => setTimeout(() => route.continue().catch(() => {}), 150));
  await type(`{Control+End}1{ArrowUp}${"{PageUp}".repeat(6)}2{Enter}{Control+Home}{End}3{Enter}`);
  await comesToHold(dir, "SELECT id, b FROM t WHERE b > 0", ["1,3", "329,2", "450,1"]);
  await type("{ArrowLeft}{Control+Shift+ArrowDown}4{Control+Enter}");
  await comesToHold(dir, "SELECT min(id), count(*) FROM t WHERE a = 4", ["2,449"]);
});

test("a column is typed down through a filter that its rows leave, across several pages", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(260));
  const { page, cell, type, kept } = await open(dir, `#/table?${new URLSearchParams({ name: "t", filters: JSON.stringify([{ column: "a", op: "empty", value: "" }]) })}`);
  let calls = 0;
  await cell(0, 1).click();
  await page.route("**/api/*", (route) => setTimeout(() => route.continue().catch(() => {}), (calls++ * 37) % 60));
  await type(`${"{PageDown}".repeat(4)}${lines(150, (n) => String(n + 80))}`);
  await kept(); // a query would stop this process, through which each of the page's calls must pass
  assert.deepEqual(query(dir, "SELECT count(a), sum(a = id) FROM t"), ["150,150"]);
});

test("if the next rows can't be read, the values that were meant for them are kept aside", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(140));
  const { page, cell, type, saved } = await open(dir);
  await cell(99, 1).click();
  await page.route("**/api/rows", (route) => route.abort());
  await type("1{Enter}2{Enter}{Enter}3{Enter}");
  await page.locator(".refused form").nth(1).waitFor();
  await saved();
  assert.deepEqual(query(dir, "SELECT id, a FROM t WHERE a > 0"), ["100,1"]);
});

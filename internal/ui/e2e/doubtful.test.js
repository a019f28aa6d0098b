// A value is stored as it was meant, or refused with the reason.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, give, numbered, query, rig } from "./rig.js";

const species = `CREATE TABLE species (code TEXT PRIMARY KEY, genus TEXT, epithet TEXT, common_name TEXT);
  INSERT INTO species VALUES ('NA', 'Neotoma', 'albigula', 'White-throated woodrat'), ('DM', 'Dipodomys', 'merriami', 'Kangaroo rat');
  CREATE TABLE t (id INTEGER PRIMARY KEY, species TEXT REFERENCES species); INSERT INTO t (id) VALUES (1), (2), (3)`;

/**
 * Opens the table t of a new database.
 * @param {import("node:test").TestContext} t
 * @param {string} sql
 * @param {Record<string, string>} [params]
 */
async function table(t, sql, params = {}) {
  const { database, open } = await rig(t);
  const dir = database("ana", sql);
  const laptop = await open(dir, `#/table?${new URLSearchParams({ name: "t", ...params })}`);
  await laptop.inGrid();
  return { ...laptop, dir };
}

test("a span of time is no moment with an offset", async (t) => {
  const { dir, type, see } = await table(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP)");
  await type("2026-05-01 14:30-15:30{Enter}2026-05-01 08:00-09:00{Enter}2026-05-01 14:30-03:00{Enter}2026-05-01 08:00:00-09:00{Enter}");
  await see("looks like a span of time");
  await comesToHold(dir, "SELECT strftime('%d %H:%M', at) FROM t ORDER BY at", ["01 17:00", "01 17:30"]);
});

for (const [op, rows] of [["is", "2 rows"], ["at-most", "3 rows"]]) {
  test(`a filter that says "${op}" a day takes in all of its moments`, async (t) => {
    const { page } = await table(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP);
      INSERT INTO t VALUES (1, '2026-04-30 23:00'), (2, '2026-05-01 00:00'), (3, '2026-05-01 23:59:59.999999999'), (4, '2026-05-02 00:00')`,
    { filters: JSON.stringify([{ column: "at", op, value: "2026-05-01" }]) });
    await page.locator(".paging").getByText(rows, { exact: true }).waitFor();
  });
}

test("an addition to a plain number, and a key with a space after it, are refused", async (t) => {
  const { dir, cell, type, see } = await table(t, "CREATE TABLE t (code TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('S1', 10)");
  await cell(0, 1).click();
  await type("+3{Control+Enter}S1 {Tab}5{Enter}");
  await see("only a COUNTER can be added to");
  await see("begins or ends with a space");
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["S1,10"]);
});

test("a parent is found by its full title, and a pasted name must be whole", async (t) => {
  const { dir, cell, type, paste, see } = await table(t, species);
  await cell(0, 1).click();
  await paste("Neotoma albigula");
  await type("{Enter}kang{Enter}");
  await paste("White");
  await see("“White” is only part of a name");
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,NA", "2,DM", "3,"]);
});

test("a photo goes into no other column, and an empty cell empties one", async (t) => {
  const { dir, page, cell, type } = await table(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE, note TEXT, r REAL); INSERT INTO t VALUES (1, NULL, NULL, 1.5)");
  await cell(0, 2).click();
  await type("{Control+c}{ArrowRight}{Control+v}");
  await comesToHold(dir, "SELECT id, r FROM t", ["1,"]);
  await cell(0, 1).click();
  await type("{Shift+ArrowRight}");
  await give(page.locator(".editor-at-rest textarea"), "paste", { "weir.txt": Buffer.from("the weir") });
  await comesToHold(dir, "SELECT photo ->> 'name', note FROM t", ["weir.txt,"]);
});

test("clearing a refused row adds no empty one, and Ctrl+S in a dialog says that it did nothing", async (t) => {
  const { dir, page, type, see, press, saved } = await table(t, numbered(1));
  await type("{Control+Enter}1o{Enter}{ArrowUp}");
  await see("doesn't fit");
  await type("{Shift+Space}{Delete}");
  await page.locator(".refused").waitFor({ state: "hidden" });
  await saved();
  assert.deepEqual(query(dir, "SELECT count(*) FROM t"), ["1"]);
  await press("Filter");
  await type("{Control+s}");
  await see("That key does nothing while a dialog is open");
});

// A value is saved only in the row that the person saw, whatever its columns are called.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

test("a value stays with a row that has no title when that trades its key", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${numbered(2)}; UPDATE t SET a = 10 * id`);
  const { cell, type, saved } = await open(dir);
  await cell(0, 2).click();
  await type("1");
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9");
  await type("1{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT a, b FROM t WHERE a = 20"), ["20,"]);
});

test("a value stays with a row that has no column called name when that trades its key", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO t (id, site) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { cell, type, saved, caughtUp } = await open(dir);
  await cell(0, 2).click();
  await type("1{Enter}");
  await saved();
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9");
  await caughtUp();
  await type("2{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE site = 'Mill' AND n NOT NULL"), []);
});

const trade = "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9";

test("a first value doesn't go to the row that has taken the selected one's key, until it is typed again", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${numbered(2)}; UPDATE t SET a = 10 * id`);
  const { page, cell, type, see, saved } = await open(dir);
  await cell(0, 2).click();
  commit(dir, trade);
  await see("20", cell(0, 1));
  await type("1{Enter}");
  await see("the key may belong to another row now");
  assert.deepEqual(query(dir, "SELECT a FROM t WHERE b NOT NULL"), []);
  await type("{ArrowUp}2{Enter}");
  await see("Type it again in its own row");
  await saved();
  assert.deepEqual(query(dir, "SELECT a, b FROM t WHERE b NOT NULL"), ["20,2"]);
  assert.equal(await page.locator(".refused").getByLabel("Value of b").inputValue(), "1");
});

test("an undo doesn't empty the cell of the row that has taken the key", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${numbered(2)}; UPDATE t SET a = 10 * id; UPDATE t SET b = 5 WHERE id = 2`);
  const { cell, type, see, saved } = await open(dir);
  await cell(0, 2).click();
  await type("5{Enter}");
  await saved();
  run(dir, "sql", trade);
  await see("20", cell(0, 1));
  await type("{Control+z}");
  await see("the key may belong to another row now");
  assert.deepEqual(query(dir, "SELECT b FROM t WHERE a = 20"), ["5"]);
});

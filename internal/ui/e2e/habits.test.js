// What a spreadsheet's user does without looking gives the values that it would give there, or is refused.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, numbered, query, rig, run } from "./rig.js";

test("one pasted value is saved at once, whichever key follows", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", numbered(6));
  const { cell, paste, type } = await open(dir);
  await cell(0, 1).click();
  await paste("5\r\n");
  await type("{Control+v}{Enter}{Control+v}7{Enter}{Control+v}{Escape}{Tab}{Control+v}{Enter}8{Enter}{ArrowUp}{Control+x}{ArrowDown}{Control+v}{Escape}");
  await comesToHold(dir, "SELECT a, b FROM t WHERE id < 6", ["5,", "7,", "5,5", ",", "8,"]);
});

test("after a typed value, Ctrl and an arrow jump, and Shift and an arrow select", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", numbered(5));
  const { cell, type } = await open(dir);
  await cell(0, 1).click();
  await type("1{Shift+ArrowDown}{Shift+ArrowDown}{Control+d}{ArrowRight}2{Control+ArrowDown}3{Enter}");
  await comesToHold(dir, "SELECT a, b FROM t", ["1,2", "1,", "1,", ",", ",3"]);
});

test("a first value that is also its column's name is not dropped, and a point between thousands is not a decimal point", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, present TEXT, area REAL); INSERT INTO t (id) VALUES (1), (2), (3)");
  const { cell, paste, see } = await open(dir);
  await cell(0, 1).click();
  await paste("present\nabsent\nabsent\n");
  await see("may be the column's name, or its first value");
  await cell(0, 2).click();
  await paste("1.234.567\n1.234\n");
  await see("beside 1.234.567, 1.234 may mean 1234");
  await paste("1234,567\n2.345\n");
  await see("2.345 may mean 2345");
  await paste("area\n4\n5\n");
  await comesToHold(dir, "SELECT present, area FROM t", [",4.0", ",5.0", ","]);
});

test("a key is not typed over if other rows would lose their reference to it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, up INTEGER REFERENCES t ON UPDATE SET NULL);
    INSERT INTO t VALUES (1, 0, NULL), (2, 0, NULL), (3, 0, 2);
    CREATE TABLE child (t INTEGER REFERENCES t ON UPDATE SET NULL); INSERT INTO child VALUES (1)`);
  const { cell, type, see } = await open(dir, "#/table?name=t");
  await cell(0, 0).click();
  await type("11{Tab}5{Enter}12{Tab}6{Enter}13{Enter}");
  await see("Rows of child would lose their reference");
  await see("Rows of t would lose their reference");
  await comesToHold(dir, "SELECT * FROM t", ["1,5,", "2,6,", "13,0,2"]);
  assert.deepEqual(query(dir, "SELECT t FROM child"), ["1"]);
});

test("+3 doesn't settle a clash of counts as 3", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10)");
  const [ben] = share(dir, "Ben");
  commit(dir, "UPDATE t SET n = 20");
  run(dir, "sync");
  commit(ben, "UPDATE t SET n = 15");
  run(ben, "sync");
  run(dir, "review");
  const { page, press, type, see, confirm } = await open(dir, "#/review");
  await press("Use another value…");
  await type("+3{Enter}");
  await see("doesn't say which of the counts it changes");
  await page.locator("dialog textarea").fill("=23");
  await confirm("Use this value");
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["23"]);
});

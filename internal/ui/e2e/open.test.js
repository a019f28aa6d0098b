// Faults that are known and not mended. Each test says what should happen, and is expected to fail.
// CONTROL=1 leaves the trigger out of all but the first.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

const known = { todo: true };

test("rows that are typed while the program is stopped are listed once it is back", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("11{Enter}");
  await first.saved();
  const second = await open(dir);
  await second.caughtUp();
  assert.equal(await second.page.locator(".refused form").count(), 1);
});

for (const how of ["after a reload", "by the arrow keys"]) {
  test(`the ford's refused value stays listed when the mill's cell is reached ${how}`, known, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO t (id, site) VALUES (1, 'ford'), (2, 'mill')");
    const [ben] = share(dir, "ben");
    commit(ben, "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9");
    run(ben, "sync");
    const { page, cell, type, see, saved, kept, caughtUp } = await open(dir);
    await cell(0, 2).click();
    await type("12x{Enter}");
    await saved();
    await kept();
    run(dir, "sync");
    if (how === "after a reload" && !process.env.CONTROL) await page.reload();
    await see("mill", cell(0, 1));
    await caughtUp();
    if (how === "after a reload" || process.env.CONTROL) await cell(0, 2).click();
    else await type("{ArrowUp}");
    await type("30{Enter}");
    await saved();
    await caughtUp();
    const listed = await page.locator(".refused form").getByLabel("Value of n").evaluateAll((boxes) => boxes.map((box) => /** @type {HTMLTextAreaElement} */ (box).value));
    assert.ok(listed.includes("12x"), `the list has ${listed}`);
  });
}

test("a value for a row that is restored away doesn't go to the next row of that key", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10)");
  run(dir, "sql", "INSERT INTO t (id, depth) VALUES (4, 40)");
  const { cell, type, saved } = await open(dir);
  await cell(1, 2).click();
  await type("5");
  run(dir, "restore", "t");
  run(dir, "sql", `INSERT INTO t (id, depth) VALUES (${process.env.CONTROL ? 7 : 4}, 999)`);
  await type("{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE depth = 999 AND n NOT NULL"), []);
});

test("a new row doesn't get the day of Ben's row after a note was typed in that", known, async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (day DATE, id INTEGER PRIMARY KEY, n INTEGER, note TEXT)");
  const [ben] = share(dir, "ben");
  commit(ben, "INSERT INTO t VALUES ('2026-01-01', 4, 9, NULL)");
  run(ben, "sync");
  const { cell, type, saved, inGrid, caughtUp } = await open(dir);
  await inGrid();
  await type("2026-05-05{Tab}4{Tab}1{Enter}");
  await saved();
  run(dir, "sync", "-m", "A count");
  await caughtUp();
  await cell(0, 3).click();
  if (!process.env.CONTROL) await type("checked{Enter}");
  await saved();
  await caughtUp();
  await type("{Control+Enter}{Tab}5{Tab}2{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT day FROM t WHERE id = 5"), ["2026-05-05"]);
});

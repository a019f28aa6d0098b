// Faults that are known and not mended. Each test says what should happen, and is expected to fail.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

const known = { todo: true };

test("a value stays with a row that has no title when that trades its key", known, async (t) => {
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

test("a script saves the random value that its preview shows", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const { page, press, see } = await open(dir, "#/sql");
  await page.getByLabel("SQL", { exact: true }).fill("UPDATE t SET a = abs(random())");
  await press("Run");
  await see("Nothing is saved yet");
  const shown = (await page.locator("main").innerText()).replaceAll(",", "");
  await press("Save the change");
  await see("Changed 1 row");
  assert.ok(shown.includes(query(dir, "SELECT a FROM t")[0]));
});

test("a colleague's commit from a stick is not called one's own work", known, async (t) => {
  const { database, share, folder, open } = await rig(t);
  const ana = database("Ana", numbered(1));
  const [ben] = share(ana, "Ben");
  commit(ana, "UPDATE t SET a = 1");
  for (const laptop of [ana, ben]) {
    run(laptop, "remote", "add", "stick", folder("stick"));
    run(laptop, "sync", "stick");
  }
  const { page, inGrid } = await open(ben);
  await inGrid();
  assert.doesNotMatch(await page.locator(".safety").innerText(), /Your work is on/);
});

test("a value that was withdrawn from review is marked in its cell's past", known, async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", `${numbered(1)}; UPDATE t SET a = 10`);
  const [ben] = share(ana, "Ben");
  for (const [n, laptop] of [ben, ana].entries()) {
    commit(laptop, `UPDATE t SET a = ${13 + n}`);
    run(laptop, "sync");
  }
  run(ana, "revert", query(ana, "SELECT commit_hash FROM trail_log WHERE author = 'Ana' AND message = 'Edit'")[0]);
  run(ana, "sync");
  const { page, cell, type, see } = await open(ana);
  await cell(0, 1).click();
  await type(" ");
  await see("14", page.locator(".past"));
  assert.deepEqual(await page.locator(".past li:not(.aside) .was b").allInnerTexts(), ["13", "10"]);
});

// Faults that are known and not mended. Each test says what should happen, and is expected to fail.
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

test("a sample doesn't go to a site of the same name that takes its site's key while the row is typed", known, async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, km INTEGER); INSERT INTO sites VALUES (1, 'Weir', 10), (2, 'Weir', 20);
    CREATE TABLE samples (site INTEGER REFERENCES sites ON UPDATE CASCADE, code TEXT PRIMARY KEY, n INTEGER)`);
  const [ben] = share(dir, "ben");
  commit(ben, "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9");
  run(ben, "sync");
  const { type, saved, inGrid } = await open(dir, "#/table?name=samples");
  await inGrid();
  await type("1{Tab}S1{Tab}1{Enter}");
  await saved();
  await type("{Tab}S2{Tab}2");
  run(dir, "sync", "-m", "A sample");
  await type("{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT code FROM samples JOIN sites ON id = site WHERE km = 20"), []);
});

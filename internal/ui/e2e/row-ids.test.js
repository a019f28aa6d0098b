// The page knows a row by its ID, whatever becomes of its key and its cells.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("Ctrl+Z puts a site back after a new site gets its km and is committed", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, km INTEGER); INSERT INTO sites (id, name) VALUES (1, 'Weir');
    CREATE TABLE samples (code TEXT PRIMARY KEY, site INTEGER REFERENCES sites)`);
  run(dir, "sql", "INSERT INTO sites (id, name) VALUES (2, 'Pond'); INSERT INTO samples VALUES ('S1', 2)");
  const { cell, type, kept, caughtUp } = await open(dir, "#/table?name=samples");
  await cell(0, 1).click();
  await type("Weir{Enter}");
  await kept();
  commit(dir, control ? "SELECT 1" : "UPDATE sites SET km = 3");
  await caughtUp();
  await type("{Control+z}");
  await kept();
  assert.deepEqual(query(dir, "SELECT site FROM samples"), ["2"]);
});

const retype = "DELETE FROM t; INSERT INTO t (id, depth) VALUES (1, 20), (2, 10)";

/** @type {Record<string, { before?: string, trade: (dir: string, root: string) => void }>} */
const trades = {
  "an import": {
    trade(dir, root) {
      writeFileSync(join(root, "plots.csv"), "id,depth,n\n1,20,\n2,10,\n");
      run(dir, "import", "--replace", "t", join(root, "plots.csv"));
    },
  },
  "a committed import": {
    trade(dir, root) {
      trades["an import"].trade(dir, root);
      run(dir, "commit", "-m", "Import");
    },
  },
  "a revert": { before: retype, trade: (dir) => void run(dir, "revert", "HEAD") },
};

for (const [what, { before, trade }] of Object.entries(trades)) {
  test(`a half-typed value is refused after ${what} has made two committed rows trade keys`, async (t) => {
    const { root, database, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10), (2, 20)");
    if (before) commit(dir, before);
    const [seen] = query(dir, "SELECT depth FROM t WHERE id = 1");
    const { cell, type, kept } = await open(dir);
    await cell(0, 2).click();
    await type("5");
    if (!control) trade(dir, root);
    await type("{Enter}");
    await kept();
    assert.deepEqual(query(dir, `SELECT depth FROM t WHERE n NOT NULL AND depth <> ${seen}`), []);
  });
}

test("a half-typed value is saved after a colleague has taken back the deletion of another, edited row", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10), (2, 20)");
  const [ben] = share(dir, "ben");
  const his = await open(ben);
  if (!control) await his.edit(0, 1, "11");
  await his.edit(1, 1, "21");
  await his.cell(0, 0).click();
  await his.type("{Control+Delete}");
  await his.confirm("Delete 1 row");
  await his.caughtUp();
  await his.type("{Control+z}");
  await his.caughtUp();
  assert.deepEqual(query(ben, "SELECT id FROM t"), ["1", "2"]);
  run(ben, "sync", "-m", "Deeper");
  const { cell, type, kept } = await open(dir);
  await cell(1, 2).click();
  await type("5");
  run(dir, "sync");
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t WHERE id = 2"), ["2,21,5"]);
});

test("a half-typed value is saved after an edited export has changed its row", async (t) => {
  const { root, database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10), (2, 20)");
  const file = join(root, "t.csv");
  run(dir, "export", "t", file);
  writeFileSync(file, readFileSync(file, "utf8").replace("1,10,", "1,11,"));
  const { cell, type, kept } = await open(dir);
  await cell(0, 2).click();
  await type("5");
  run(dir, "import", "--update", "t", file);
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,11,5", "2,20,"]);
});

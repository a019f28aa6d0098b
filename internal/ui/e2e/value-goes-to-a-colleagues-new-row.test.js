// A value for a row that has left the table doesn't go to a colleague's row that was added under the same key.
// CONTROL=1 gives Ben's row another key.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

/** @type {Record<string, (dir: string) => unknown>} */
const ways = {
  "given another key": (dir) => commit(dir, "UPDATE t SET id = 5 WHERE id = 4"),
  "taken back": (dir) => [run(dir, "undo"), run(dir, "restore", "t")],
};

for (const [how, leave] of Object.entries(ways)) {
  test(`a value for a new row that is ${how} doesn't go to Ben's row of that key`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10)");
    const [ben] = share(dir, "ben");
    commit(ben, `INSERT INTO t (id, depth) VALUES (${process.env.CONTROL ? 7 : 4}, 999)`);
    run(ben, "sync");
    commit(dir, "INSERT INTO t (id, depth) VALUES (4, 40)");
    const { cell, type, saved } = await open(dir);
    await cell(1, 2).click();
    await type("5");
    leave(dir);
    run(dir, "sync");
    await type("{Enter}");
    await saved();
    assert.deepEqual(query(dir, "SELECT n FROM t WHERE depth = 999 AND n NOT NULL"), []);
  });
}

test("a value for a new row is saved, though the row has changed and Ben's work has come in", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10)");
  const [ben] = share(dir, "ben");
  commit(ben, "INSERT INTO t (id, depth) VALUES (7, 999); UPDATE t SET depth = 11 WHERE id = 1");
  run(ben, "sync");
  commit(dir, "INSERT INTO t (id, depth) VALUES (4, 40)");
  const { cell, type, saved } = await open(dir);
  await cell(0, 2).click();
  await type("3");
  commit(dir, "UPDATE t SET depth = 41 WHERE id = 4");
  run(dir, "sync");
  await type("{Enter}5{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT depth, n FROM t WHERE n NOT NULL"), ["11,3", "41,5"]);
});

test("a value for a new row doesn't go to the row of that key on another branch", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (1, 10)");
  run(dir, "branch", "other");
  run(dir, "switch", "other");
  commit(dir, "INSERT INTO t (id, depth) VALUES (4, 999)");
  run(dir, "switch", "main");
  commit(dir, "INSERT INTO t (id, depth) VALUES (4, 40)");
  const { cell, type, see } = await open(dir);
  await cell(1, 2).click();
  await type("5");
  run(dir, "switch", "other");
  await type("{Enter}");
  await see("the key may belong to another row now");
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE n NOT NULL"), []);
});

// A sync changes the columns while Ana types without looking. What she types next is saved where her keys led before, or is
// kept in the list. It replaces nothing in the first rows. CONTROL=1 leaves the change of columns out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

/** @type {Record<string, [script: string, before: string, after: string, sql: string, rows: string[]]>} */
const ways = {
  "an arrow passes over a row": ["ALTER TABLE t DROP COLUMN spare", "11{ArrowDown}12{ArrowDown}", "13{ArrowDown}{ArrowDown}15{ArrowDown}",
    "SELECT name FROM t", ["a", "b", "c", "d", "e"]],
  "Home begins a new row": ["ALTER TABLE t ADD COLUMN note TEXT", "{Control+Enter}f{Tab}6{Enter}", "{Home}g{Tab}7{Enter}",
    "SELECT name, n FROM t WHERE id = 1", ["a,"]],
  "Ctrl+Home and Ctrl+A are pressed": ["ALTER TABLE t DROP COLUMN spare", "11{Enter}", "{Control+Home}z{Enter}{Control+a}z{Enter}",
    "SELECT count(*) FROM t WHERE name = 'z'", [process.env.CONTROL ? "2" : "0"]],
  "Ctrl+Enter begins a new row": ["ALTER TABLE t DROP COLUMN n", "{Control+Enter}f{Tab}6{Enter}", "{Control+Enter}g{Tab}7{Enter}",
    "SELECT name FROM t WHERE spare NOT NULL", []],
};

for (const [how, [script, before, after, sql, rows]] of Object.entries(ways)) {
  test(`no value goes astray if ${how} after the columns have changed`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", `CREATE TABLE t (name TEXT, n INTEGER, spare INTEGER, id INTEGER PRIMARY KEY);
      INSERT INTO t (id, name) VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd'), (5, 'e')`);
    const [ben] = share(dir, "ben");
    if (!process.env.CONTROL) commit(ben, script);
    run(ben, "sync");
    const { cell, type, see, kept, caughtUp } = await open(dir);
    await cell(0, 1).click();
    await type(before);
    await kept();
    run(dir, "sync", "-m", "Counts");
    await (process.env.CONTROL ? caughtUp() : see("The table's columns have changed"));
    await type(after);
    await kept();
    assert.deepEqual(query(dir, sql), rows);
  });
}

test("Esc lets the keys select cells again", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, spare INTEGER, n INTEGER); INSERT INTO t (id) VALUES (1), (2)");
  const { cell, type, see, kept } = await open(dir);
  await cell(0, 2).click();
  await type("1{Enter}");
  await kept();
  run(dir, "sql", "ALTER TABLE t DROP COLUMN spare");
  await see("The table's columns have changed");
  await type("{Escape}{ArrowDown}{ArrowDown}{ArrowRight}2{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,1", "2,2"]);
});

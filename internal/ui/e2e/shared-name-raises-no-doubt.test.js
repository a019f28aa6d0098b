// A value is refused if its row's name has gone to another key, also if a second row has that name.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a count for one of two Baetis rows doesn't go to the Caenis that took its key", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER);
    INSERT INTO t (id, name) VALUES (1, '${control ? "Ephemera" : "Baetis"}'), (2, 'Baetis'), (3, 'Caenis')`);
  const { cell, type, see, saved, caughtUp } = await open(dir);
  await cell(0, 2).click();
  await type("10{Enter}");
  await saved();
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9");
  await see("Caenis", cell(1, 1));
  await type("20{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(dir, "SELECT name, n FROM t WHERE name = 'Caenis'"), ["Caenis,"]);
});

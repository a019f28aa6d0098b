// A row whose key is unchanged stays the same row, also if its name is corrected and another row gets that name.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a count stays with its row when a colleague corrects that row's species and adds a row of the old one", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, n INTEGER); INSERT INTO t (id, name) VALUES (1, 'Baetis'), (2, 'Baetis'), (3, 'Gammarus')");
  const [ben] = share(ana, "Ben");
  commit(ben, `UPDATE t SET name = 'Caenis' WHERE id = 2; INSERT INTO t VALUES (9, '${control ? "Asellus" : "Baetis"}', 77)`);
  run(ben, "sync");
  const { cell, type, see, saved, caughtUp } = await open(ana);
  await cell(0, 2).click();
  await type("10{Enter}{Control+Shift+s}First{Enter}");
  await see("saved on the host");
  await caughtUp();
  await type("20{Enter}30{Enter}");
  await saved();
  await caughtUp();
  assert.deepEqual(query(ana, "SELECT id, n FROM t"), ["1,10", "2,20", "3,30", "9,77"]);
});

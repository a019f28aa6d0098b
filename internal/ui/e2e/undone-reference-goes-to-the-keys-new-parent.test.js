// A reference that is undone, redone, copied or filled down means the parent that was seen, or is refused.
// Ben has traded the keys of the weir and the ford. CONTROL=1 leaves the trade out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

/** @type {Record<string, {row: number, before: string, after: string}>} The keys before and after the sync. */
const ways = {
  undone: { row: 0, before: "Mill{Enter}", after: "{Control+z}" },
  redone: { row: 1, before: "Weir{Enter}{Control+z}", after: "{Control+y}" },
  "copied and pasted": { row: 0, before: "{Control+c}{ArrowDown}", after: "{Control+v}" },
  "filled down": { row: 1, before: "", after: "{Control+d}" },
};

for (const [how, { row, before, after }] of Object.entries(ways)) {
  test(`the weir doesn't become the ford when it is ${how}`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill');
      CREATE TABLE samples (code TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 1), ('S2', 3)`);
    const [ben] = share(dir, "ben");
    if (!process.env.CONTROL) commit(ben, "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9");
    run(ben, "sync");
    const { page, cell, type, saved, hold, caughtUp } = await open(dir, "#/table?name=samples");
    await cell(row, 1).click();
    await type(before);
    await saved();
    await caughtUp();
    const release = await hold("rows"); // the grid still shows what was before the sync
    run(dir, "sync", "-m", "Samples");
    await type(after);
    release();
    await saved();
    await caughtUp();
    assert.deepEqual(query(dir, "SELECT code FROM samples JOIN sites ON id = site WHERE name = 'Ford'"), []);
    assert.equal(await page.locator(".refused form").count(), process.env.CONTROL ? 0 : 1);
  });
}

test("references are copied, undone and redone, also to rows that the same step adds", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, up INTEGER REFERENCES t); INSERT INTO t VALUES (1, 'Insects', NULL)");
  const { page, cell, type, paste, see, saved, inGrid } = await open(dir);
  await inGrid();
  await type("{Control+Enter}{Home}");
  await paste("2\tMayflies\t1\n3\tBaetis\t2\n4\tItself\t4\n");
  await see("Pasted 3 rows");
  await type("{Control+z}{Control+y}");
  await saved();
  await cell(1, 2).click();
  await type("{Control+c}{ArrowDown}{Control+v}{Control+z}{Control+y}");
  await saved();
  await comesToHold(dir, "SELECT id, up FROM t", ["1,", "2,1", "3,1", "4,4"]);
  assert.equal(await page.locator(".refused form").count(), 0);
});

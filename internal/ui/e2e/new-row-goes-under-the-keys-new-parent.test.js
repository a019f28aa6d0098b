// A new row is saved under the parent that the person saw in it, or is refused. CONTROL=1 leaves the trade out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

for (const [how, site] of [["copied from the row before", ""], ["typed", "Weir"]]) {
  test(`a sample whose site is ${how} doesn't go to the site that takes its key while the row is typed`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford');
      CREATE TABLE samples (site INTEGER REFERENCES sites ON UPDATE CASCADE, code TEXT PRIMARY KEY, n INTEGER)`);
    const [ben] = share(dir, "ben");
    if (!process.env.CONTROL) commit(ben, "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9");
    run(ben, "sync");
    const { page, type, see, saved, inGrid, caughtUp } = await open(dir, "#/table?name=samples");
    await inGrid();
    await type("Weir{Tab}S1{Tab}1{Enter}");
    await saved();
    run(dir, "commit", "-m", "A sample");
    await type(site);
    if (site) await see("Weir", page.locator(".editor .panel"));
    await type("{Tab}S2{Tab}2");
    run(dir, "sync");
    await type("{Enter}");
    await saved();
    await caughtUp();
    assert.deepEqual(query(dir, "SELECT code FROM samples JOIN sites ON id = site WHERE name = 'Ford'"), []);
  });
}

// A sample that is meant for the weir is saved under the weir, or is refused. Ben has traded the keys of the weir and the ford.
// CONTROL=1 leaves the trade out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

/** @typedef {(laptop: import("./rig.js").Laptop) => Promise<unknown>} Deed */

/** @type {Record<string, {filters?: string, before: Deed, after: string}>} */
const ways = {
  "typed in the list of the weir's samples": {
    filters: JSON.stringify([{ column: "site", op: "is", value: "1" }]),
    before: ({ type, kept }) => type("{Control+Enter}S4{Enter}").then(kept),
    after: "S5{Enter}S6{Enter}",
  },
  "given a picked site with Ctrl+Enter": {
    async before({ page, cell, type }) {
      await cell(1, 1).click();
      await type("{Shift+ArrowDown}Weir");
      await page.getByRole("option", { name: /Weir/ }).click();
    },
    after: "{Control+Enter}",
  },
  "given a copied site in an open cell": {
    async before({ cell, type, see }) {
      await cell(0, 1).click();
      await type("{Control+c}");
      await see("Copied");
      await type("{ArrowDown}");
    },
    after: "{Backspace}{Control+v}{Enter}",
  },
};

for (const [how, { filters = "[]", before, after }] of Object.entries(ways)) {
  test(`samples don't go to the ford if they are ${how}`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill');
      CREATE TABLE samples (code TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 1), ('S2', 3), ('S3', 3)`);
    const [ben] = share(dir, "ben");
    if (!process.env.CONTROL) commit(ben, "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9");
    run(ben, "sync");
    const laptop = await open(dir, `#/table?${new URLSearchParams({ name: "samples", filters })}`);
    await laptop.inGrid();
    await before(laptop);
    run(dir, "sync", "-m", "Samples");
    await laptop.caughtUp();
    await laptop.type(after);
    await laptop.kept();
    assert.deepEqual(query(dir, "SELECT code FROM samples JOIN sites ON id = site WHERE name = 'Ford'"), []);
    assert.equal(await laptop.page.locator(".refused").getByText("may no longer stand for “Weir”").count() > 0, !process.env.CONTROL);
  });
}

test("a filter fills in its own column, and not one that has taken its name", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (code TEXT PRIMARY KEY, depth INTEGER)");
  const filters = JSON.stringify([{ column: "depth", op: "is", value: "5" }]);
  const { page, cell, type, see, kept, inGrid } = await open(dir, `#/table?${new URLSearchParams({ name: "t", filters })}`);
  await inGrid();
  await type("S1{Enter}");
  await kept();
  await cell(0, 0).click();
  commit(dir, "ALTER TABLE t RENAME COLUMN depth TO depth_m; ALTER TABLE t ADD COLUMN depth INTEGER");
  await see("depth_m", page.locator(".editable thead"));
  await type("{Control+Enter}S2{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["S1,5,", "S2,5,"]);
});

test("a click accepts the site that a filter has come to stand for, but not for a row that was begun before it", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir');
    CREATE TABLE samples (code TEXT PRIMARY KEY, site INTEGER REFERENCES sites)`);
  const filters = JSON.stringify([{ column: "site", op: "is", value: "1" }]);
  const { page, type, see, kept, inGrid } = await open(dir, `#/table?${new URLSearchParams({ name: "samples", filters })}`);
  await inGrid();
  commit(dir, "DELETE FROM sites; INSERT INTO sites VALUES (1, 'Upper weir')");
  await see("Upper weir", page.locator(".chips"));
  await type("S0{Tab}");
  await page.locator(".editable tfoot td").first().click();
  await type("{Enter}");
  await see("may no longer stand for “Weir”");
  await page.locator(".editable tfoot td").first().click();
  await type("S1{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM samples"), ["S1,1"]);
});

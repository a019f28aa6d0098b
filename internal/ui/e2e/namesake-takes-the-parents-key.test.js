// A reference is for the row that the person saw, also if another of the same name takes its key.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

const trade = "UPDATE sites SET id = 9 WHERE id = 1; UPDATE sites SET id = 1 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 9";
const whereIsS2 = "SELECT km FROM samples JOIN sites ON id = site WHERE code = 'S2'";

/** @param {import("./rig.js").Laptop} laptop */
async function pickTheFirst({ page, type }) {
  await type("Weir");
  await page.getByRole("option").filter({ hasText: "10" }).click();
}

/** @type {Record<string, {filters?: string, begin: (laptop: import("./rig.js").Laptop) => Promise<unknown>}>} Each types the sample S2 for the site at km 10. */
const ways = {
  "copied from the row before": { begin: ({ type }) => type("{Tab}S2{Tab}2") },
  "filled down": { begin: ({ type }) => type("{Control+d}{Tab}S2{Tab}2") },
  "given by a filter": { filters: JSON.stringify([{ column: "site", op: "is", value: "1" }]), begin: ({ type }) => type("{Tab}S2{Tab}2") },
  "picked": { begin: (laptop) => pickTheFirst(laptop).then(() => laptop.type("{Tab}S2{Tab}2")) },
};

/**
 * Types a sample, syncs Ben's script, and presses Enter.
 * @param {import("node:test").TestContext} t
 * @param {(typeof ways)[string]} way
 * @param {string} script
 */
async function typedAcross(t, { filters = "[]", begin }, script) {
  const { database, share, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, km INTEGER); INSERT INTO sites VALUES (1, 'Weir', 10), (2, 'Weir', 20);
    CREATE TABLE samples (site INTEGER REFERENCES sites ON UPDATE CASCADE, code TEXT PRIMARY KEY, n INTEGER)`);
  const [ben] = share(dir, "ben");
  commit(ben, script);
  run(ben, "sync");
  const laptop = await open(dir, `#/table?${new URLSearchParams({ name: "samples", filters })}`);
  await laptop.inGrid();
  await laptop.type("{Home}1{Tab}S1{Tab}1{Enter}");
  await laptop.saved();
  await begin(laptop);
  run(dir, "sync", "-m", "A sample");
  await laptop.type("{Enter}");
  return { dir, ...laptop };
}

for (const [how, way] of Object.entries(ways)) {
  test(`a site that is ${how} is refused once a namesake has its key`, async (t) => {
    const { dir, see } = await typedAcross(t, way, trade);
    await see("may no longer stand for “Weir”");
    assert.deepEqual(query(dir, whereIsS2), []);
  });

  test(`a site that is ${how} is saved, though a sync has changed it`, async (t) => {
    const { dir } = await typedAcross(t, way, "UPDATE sites SET km = km + 1");
    await comesToHold(dir, whereIsS2, ["11"]);
  });
}

for (const [key, km] of [["2", "10"], ["1", "20"]]) {
  test(`a refused sample goes to the site that has the key ${key}, once that is typed for it`, async (t) => {
    const { dir, page, type } = await typedAcross(t, ways["copied from the row before"], trade);
    await page.locator(".refused").getByLabel("Value of site").selectText();
    await type(`${key}{Enter}`);
    await comesToHold(dir, whereIsS2, [km]);
  });
}

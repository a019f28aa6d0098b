// Once a refused value is dealt with, the next keys go on where the typing was.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, query, rig } from "./rig.js";

const survey = `CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('BA'), ('CB'), ('PE');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, stake INTEGER);
  CREATE TABLE counts (id INTEGER PRIMARY KEY, species TEXT NOT NULL REFERENCES species, sample INTEGER REFERENCES samples, n INTEGER NOT NULL)`;
const counted = "SELECT stake, species, n FROM counts JOIN samples ON samples.id = sample ORDER BY n";

/**
 * Types a sample and some counts under it, and waits until so many are refused.
 * @param {import("node:test").TestContext} t
 * @param {string} keys
 * @param {number} refused
 */
async function underSample(t, keys, refused) {
  const { database, open } = await rig(t);
  const dir = database("Ana", survey);
  const laptop = await open(dir, "#/table?name=samples");
  await laptop.inGrid();
  await laptop.type(`11{Alt+ArrowDown}${keys}`);
  const entries = laptop.page.locator(".refused form");
  await entries.nth(refused - 1).waitFor();
  return { ...laptop, dir, entries };
}

/** @type {Record<string, [(laptop: Awaited<ReturnType<typeof underSample>>) => Promise<unknown>, string[]]>} */
const ways = {
  "corrected in the list": [({ entries, type }) => entries.first().getByLabel("Value of n").fill("12").then(() => type("{Enter}")), ["11,CB,12", "11,BA,13"]],
  "forgotten": [({ entries, press }) => press("Forget it", entries.first()), ["11,BA,13"]],
  "corrected after F8": [({ type }) => type("{F8}12{Enter}"), ["11,CB,12", "11,BA,13"]],
};

for (const [way, [deal, rows]] of Object.entries(ways)) {
  test(`the next count is a new row, once a refused one is ${way}`, async (t) => {
    const laptop = await underSample(t, "CB{Tab}x{Enter}PE{Enter}", 2);
    await deal(laptop);
    await laptop.type("BA{Tab}13{Enter}");
    await comesToHold(laptop.dir, counted, rows);
    await laptop.entries.nth(1).waitFor({ state: "detached" });
    await laptop.see(/new row: .*PE/, laptop.entries);
    await laptop.shot("typing-goes-on");
  });
}

test("F8 ends the cell that is being typed, so the correction is not joined to it", async (t) => {
  const { dir, type } = await underSample(t, "CB{Tab}x{Enter}PE{Tab}y{Enter}", 2);
  await type("BA{Tab}7{F8}12{F8}5{Enter}");
  await comesToHold(dir, counted, ["11,PE,5", "11,BA,7", "11,CB,12"]);
});

test("a column of stored cells is typed on from where it was left", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", numbered(5));
  const { page, cell, type, see } = await open(dir);
  await cell(0, 1).click();
  await type("x{Enter}y{Enter}3{Enter}");
  await see("“y” doesn't fit", page.locator(".refused"));
  await type("{F8}1{Enter}4{Enter}");
  await page.locator(".refused form").filter({ hasText: "“y”" }).getByLabel("Value of a").fill("2");
  await type("{Enter}5{Enter}");
  await comesToHold(dir, "SELECT a FROM t", ["1", "2", "3", "4", "5"]);
});

test("a species that is skipped is not that of the sample before", async (t) => {
  const { dir, entries, see } = await underSample(t, "CB{Tab}1{Enter}{Alt+ArrowUp}12{Alt+ArrowDown}{Tab}2{Enter}", 1);
  await see("species needs a value", entries);
  assert.deepEqual(query(dir, counted), ["11,CB,1"]);
});

// In a review of many, a card shows what its answer will give, also where one of the sides deleted the row.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { gatedBucket } from "./bucket.js";
import { comesToHold, commit, numbered, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

/**
 * Opens the desk on Ben's and Dan's work, which clash with Ana's 20, and keeps Dan's.
 * @param {import("node:test").TestContext} t
 * @param {string[]} scripts Ben's and Dan's
 */
async function keptTheLast(t, ...scripts) {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", `${numbered(1)}; UPDATE t SET a = 10`);
  for (const [n, laptop] of [dir, ...share(dir, "Ben", "Dan")].entries()) {
    commit(laptop, ["UPDATE t SET a = 20", ...scripts][n]);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page, see, confirm } = await open(dir, "#/review");
  await page.getByRole("region", { name: "In review" }).filter({ hasText: "Dan" }).getByRole("button").click();
  if (scripts[1].startsWith("DELETE")) await confirm("Delete 1 row");
  await see("1 clash to settle", page.locator("h1"));
  const middle = page.locator(".version.ours");
  const shown = /\b[1-4]0\b/.exec(await middle.innerText())?.slice(0, 1) ?? [];
  await middle.getByRole("button").click();
  await see("Everything is settled");
  return { shown, stored: query(dir, "SELECT a FROM t") };
}

test("the card of a deletion shows the row as a later decision has left it", async (t) => {
  const { shown, stored } = await keptTheLast(t, control ? "UPDATE t SET a = 30" : "DELETE FROM t", "UPDATE t SET a = 40");
  assert.deepEqual(stored, shown);
});

test("the card of a cell offers no value in a row that a later decision has deleted", async (t) => {
  const { shown, stored } = await keptTheLast(t, "UPDATE t SET a = 30", control ? "UPDATE t SET a = 40" : "DELETE FROM t");
  assert.deepEqual(stored, shown);
});

const sightings = "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, note TEXT); INSERT INTO t VALUES (1, 5, NULL)";
const set = (/** @type {number} */ n) => `UPDATE t SET a = ${n}`;

/** @type {Record<string, {scripts: string[], answers: [whose: string, side: string][], ends: string[]}>} The scripts are Ana's, Ben's and Dan's. */
const stories = {
  "a deletion meets two counts": { scripts: ["DELETE FROM t", set(30), set(40)], answers: [["Dan", "theirs"], ["Ben", "base"], ["Dan", "ours"]], ends: ["5"] },
  "a deletion meets a note and a count": { scripts: ["DELETE FROM t", "UPDATE t SET note = 'wet'", set(40)], answers: [["Ben", "base"], ["Dan", "theirs"]], ends: ["40"] },
  "two counts meet a later deletion": { scripts: [set(20), set(30), "DELETE FROM t"], answers: [["Dan", "theirs"], ["Ben", "base"], ["Dan", "ours"]], ends: ["5"] },
};

for (const [story, { scripts, answers, ends }] of Object.entries(stories)) {
  test(`each answer stores what its card showed, where ${story}`, async (t) => {
    const tools = await rig(t);
    const dir = tools.database("Ana", sightings);
    const { beside } = await gatedBucket(tools, dir);
    const laptops = [dir, await beside("Ben"), await beside("Dan")];
    laptops.forEach((laptop, n) => commit(laptop, scripts[n]));
    for (const laptop of laptops) run(laptop, "sync");
    run(dir, "review");
    const { page, see, press, confirm, safety, shot } = await tools.open(dir, "#/review");
    for (const [whose, side] of answers) {
      const version = page.locator(".clash").filter({ has: page.locator(".theirs h3", { hasText: whose }) }).locator(`.version.${side}`);
      const shown = /\b(5|[2-4]0)\b/.exec(await version.locator("> :not(h3, ul, button)").innerText())?.slice(0, 1) ?? [];
      const card = await version.elementHandle();
      await shot(`card-${story}-${whose}-${side}`);
      await version.getByRole("button").click();
      if (shown.length === 0) await confirm("Delete 1 row");
      await card?.waitForElementState("hidden");
      await comesToHold(dir, "SELECT a FROM t", shown);
    }
    await see("Everything is settled", page.locator(".placeholder"));
    await press("Finish and sync");
    await confirm("Commit and sync");
    await safety("Saved");
    for (const laptop of laptops) {
      run(laptop, "sync");
      assert.deepEqual(query(laptop, "SELECT a FROM t"), ends);
    }
  });
}

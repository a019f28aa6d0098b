// In a review of many, a card shows what its answer will give, also where one of the sides deleted the row.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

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

// A card shows what its answers give, and whose work that is.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

/**
 * Has Ana, Ben and Dan each sync a change, and then opens Ana's review.
 * @param {import("node:test").TestContext} t
 * @param {string[]} scripts
 * @param {string[][]} [rules]
 */
async function inReview(t, scripts, rules = []) {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, n COUNTER); INSERT INTO t VALUES (1, 12, NULL, 150)");
  run(dir, "config", "user.email", "ana@example.org");
  for (const rule of rules) run(dir, "rule", ...rule);
  if (rules.length > 0) run(dir, "commit", "-m", "Rules");
  const laptops = [dir, ...share(dir, "Ben", "Dan")];
  for (const [n, script] of scripts.entries()) {
    commit(laptops[n], script);
    run(laptops[n], "sync");
  }
  run(dir, "review");
  return { dir, laptops, open };
}

test("a count's card shows what was added by hand on each side", async (t) => {
  const { dir, open } = await inReview(t, ["UPDATE t SET n = 15", "UPDATE t SET n = n + 3"]);
  run(dir, "sql", "UPDATE t SET n = n + 4");
  const { page, press, see } = await open(dir, "#/review");
  const theirs = page.getByRole("region", { name: "In review" });
  await see("157", theirs);
  await press("Keep this", theirs);
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["157"]);
});

test("a value that a decision has put back is credited to nobody", async (t) => {
  const { dir } = await inReview(t, [14, 15, 16].map((n) => `UPDATE t SET a = ${n}`));
  run(dir, "resolve", "--base", "--where", "theirs = 15");
  assert.deepEqual(query(dir, "SELECT ours || ' ' || ifnull(our_author, 'nobody') FROM trail_conflicts"), ["12 nobody"]);
});

test("a change to a row that was just kept is not called a change by both", async (t) => {
  const { dir, open } = await inReview(t, ["DELETE FROM t", "UPDATE t SET a = 1", "UPDATE t SET b = 2"]);
  run(dir, "resolve", "--theirs", "--where", "their_author LIKE 'Ben%'");
  const { see } = await open(dir, "#/review");
  await see("This changes what was just decided");
});

test("two decisions that differ offer no earlier version, and are no news of the second curator's work", async (t) => {
  const { dir, laptops, open } = await inReview(t, ["UPDATE t SET a = 14", "UPDATE t SET a = 15"]);
  const dan = laptops[2];
  run(dan, "review");
  run(dan, "resolve", "--theirs");
  run(dir, "resolve", "--ours");
  run(dir, "sync", "-m", "Mine");
  assert.doesNotMatch(run(dan, "sync", "-m", "Ben's"), /yours was/);
  run(dir, "review");
  const { page, see } = await open(dir, "#/review");
  const before = page.getByRole("region", { name: "Before" });
  await see("No one earlier version is known", before);
  assert.equal(await before.getByRole("button").count(), 0);
});

test("a clash on a frozen row says so", async (t) => {
  const rules = [["curators", "ana@example.org"], ["frozen", "t WHERE b"]];
  const { dir, open } = await inReview(t, ["UPDATE t SET a = 14, b = 1", "UPDATE t SET a = 15"], rules);
  const { see } = await open(dir, "#/review");
  await see("This row is frozen");
});

test("the history says that a commit was turned down", async (t) => {
  const { dir, laptops, open } = await inReview(t, ["UPDATE t SET a = 14", "UPDATE t SET a = 15"]);
  const [hash] = query(laptops[1], "SELECT commit_hash FROM trail_history_t WHERE a = 15 AND commit_author LIKE 'Ben%'").slice(-1);
  run(dir, "resolve", "--ours");
  run(dir, "sync", "-m", "Mine");
  const { page, see } = await open(dir, `#/history?commit=${hash}`);
  await see("A curator turned down rows of this commit");
  await see("turned down", page.locator(`li[data-commit="${hash}"]`));
  await see("turned down", page.locator(".commits li").filter({ hasText: "Held for review" }));
  assert.equal(await page.locator(".commits .standing").count(), 2);
});

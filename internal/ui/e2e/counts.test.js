// In a tally, +3 adds and a number sets. Only additions add up by themselves.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const tallies = "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 10), (3, 10), (4, 10), (5, NULL)";

test("additions that are typed, pasted and undone merge with a colleague's, and a typed number clashes", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", tallies);
  const [ben] = share(dir, "Ben");
  commit(ben, "UPDATE t SET n = n + 100 WHERE id < 5");
  run(ben, "sync");
  const { cell, type, paste, saved, see, press } = await open(dir);
  await cell(0, 1).click();
  await type("+3{ArrowUp}{Escape}+2{Enter}+7{Enter}{Control+z}{Enter}{Enter}15{Enter}+1{ArrowUp}{ArrowUp}{ArrowUp}");
  await paste("+1\n+-4\n");
  await type("{Escape}-2{Enter}");
  await see("Type +-2 to take that away");
  await saved();
  await press("Forget it");
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["15", "11", "6", "15", "1"]);
  run(dir, "sync", "-m", "Counts");
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["115", "111", "106", "110", "1"]);
  assert.deepEqual(query(dir, "SELECT row_key FROM trail_held"), ["[4]"]);
});

test("a card offers to add both up only where that counts nothing twice", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", tallies);
  const [ben] = share(dir, "Ben");
  commit(dir, "UPDATE t SET n = n + 3 WHERE id < 4; UPDATE t SET n = 1 WHERE id = 4");
  run(dir, "sync");
  commit(ben, "UPDATE t SET n = 20 WHERE id < 5");
  run(ben, "sync");
  run(dir, "review");
  const { page, press, see, confirm, shot } = await open(dir, "#/review");
  const cards = page.locator(".clash");
  await see("both sides set the count", cards.last());
  assert.equal(await page.getByRole("button", { name: /^Add both/ }).count(), 3);
  await shot("desk-add");
  await press("Add both: 23", cards.first());
  await press("Settle all 3…");
  await page.getByLabel("For each of them").selectOption("add");
  await see("It leaves 1 clash, since both sides set the count");
  await confirm("Settle them");
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE id < 5"), ["23", "23", "23", "1"]);
});

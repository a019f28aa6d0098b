// What was withdrawn or aborted is not shown as if it stood.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

test("a value that was withdrawn from review is marked in its cell's past", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", `${numbered(1)}; UPDATE t SET a = 10`);
  const [ben] = share(ana, "Ben");
  for (const [n, laptop] of [ben, ana].entries()) {
    commit(laptop, `UPDATE t SET a = ${13 + n}`);
    run(laptop, "sync");
  }
  run(ana, "revert", query(ana, "SELECT commit_hash FROM trail_log WHERE author = 'Ana' AND message = 'Edit'")[0]);
  run(ana, "sync");
  const { page, cell, type, see } = await open(ana);
  await cell(0, 1).click();
  await type(" ");
  await see("14", page.locator(".past"));
  assert.deepEqual(await page.locator(".past li:not(.aside) .was b").allInnerTexts(), ["13", "10"]);
});

test("the reason for a refusal in a merge that was aborted is not offered as the message", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Carla", numbered(2));
  run(dir, "config", "user.email", "carla@example.org");
  run(dir, "rule", "curators", "carla@example.org");
  run(dir, "rule", "locked", "t");
  run(dir, "commit", "-m", "Rules");
  const [ben] = share(dir, "Ben");
  commit(ben, "UPDATE t SET a = 1");
  run(ben, "sync");
  run(dir, "sync");
  const { page, press, type, see } = await open(dir, "#/review");
  await press("Review");
  await press("Turn it down…");
  await type("Those are wrong{Enter}");
  await see("Everything is settled");
  run(dir, "merge", "--abort");
  await press("Review");
  await see("1 clash to settle");
  run(dir, "resolve", "--theirs");
  await see("Everything is settled");
  await press("Finish and sync");
  assert.notEqual(await page.getByLabel("What did you do?").inputValue(), "Those are wrong");
});

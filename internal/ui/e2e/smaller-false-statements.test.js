// The bar and the commit's message say what is so.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, give, numbered, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("the bar doesn't say Saved while a dropped photo is being read", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE); INSERT INTO t (id) VALUES (1)");
  share(dir);
  const { page, cell, hold, caughtUp } = await open(dir);
  const release = await hold("attach*");
  if (control) release();
  await give(cell(0, 1), "drop", { "weir.txt": Buffer.from("the weir") });
  await caughtUp();
  const said = await page.locator(".safety").innerText();
  release();
  assert.doesNotMatch(said, /All your work is on the host/);
});

test("the reason for a refusal that was taken back is not offered as the message", async (t) => {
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
  if (!control) {
    await press("Turn it down…");
    await type("Those are wrong{Enter}");
    await see("Everything is settled");
    await press("Take back the last decision");
  }
  await see("1 clash to settle");
  run(dir, "resolve", "--theirs");
  await see("Everything is settled");
  await press("Finish and sync");
  assert.notEqual(await page.getByLabel("What did you do?").inputValue(), "Those are wrong");
});

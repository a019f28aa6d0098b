// Each person is told what became of their work, until they have read it and under whatever address.
import assert from "node:assert/strict";
import { test } from "node:test";
import { gatedBucket } from "./bucket.js";
import { commit, numbered, rig, run } from "./rig.js";

/**
 * @param {string} dir
 * @param {string} sql
 */
function save(dir, sql) {
  commit(dir, sql);
  run(dir, "sync");
}

/** @param {string} dir a curator's */
const waitingBranch = (dir) => (run(dir, "fetch"), JSON.parse(run(dir, "status", "--json")).reviews[0]);

test("a rejection stays through a reload during its sync, typing and a restart, until it is read", async (t) => {
  const tools = await rig(t);
  const ines = tools.database("Ines", numbered(2));
  const { gate, behindGate } = await gatedBucket(tools, ines);
  const dir = await behindGate("Ana");
  save(ines, "UPDATE t SET a = 1");
  commit(dir, "UPDATE t SET a = 2");
  const first = await tools.open(dir);
  await first.press("Sync");
  await first.see("2 rows that wait for review");
  assert.doesNotMatch(await first.page.locator("body").innerText(), /The rest is merged/);
  run(ines, "review", "--reject", waitingBranch(ines), "-m", "Wrong site");

  const release = gate(/manifest/);
  await first.press("Sync");
  await release.reached;
  await first.page.reload();
  release();
  await first.see("Ines turned down work of yours: Wrong site");
  await first.cell(0, 2).click();
  await first.type("5{Enter}");
  await first.saved();
  await first.shot("news");
  await first.stop();

  const { page, see, go, press } = await tools.open(dir);
  await see("Wrong site");
  await see("1", page.getByRole("link", { name: "Decisions" }));
  await go("Decisions");
  await see("Ines turned down your work: Wrong site", page.locator("main"));
  await page.getByLabel("Whose work").selectOption("");
  await see("Ines turned down the work of Ana", page.locator("main"));
  await press("I have read this");
  await page.getByRole("status", { name: "News of your work" }).waitFor({ state: "hidden" });
  await page.reload();
  await see("Decisions", page.locator("h1"));
  assert.equal(await page.getByRole("button", { name: "I have read this" }).count(), 0);
});

test("a cell's past has the value that stands on top, and marks the one that waits", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", numbered(1));
  const [ben] = share(ana, "Ben");
  save(ana, "UPDATE t SET a = 11");
  save(ben, "UPDATE t SET a = 12");
  const { page, cell, type, see, shot } = await open(ben);
  await cell(0, 1).click();
  await type(" ");
  const past = page.locator(".past li");
  await see("Waits for review", past.filter({ hasText: "Ben" }));
  await shot("past-held");
  assert.match(await past.first().innerText(), /^11\s+Ana/);

  run(ana, "review");
  run(ana, "resolve", "--ours");
  run(ana, "sync", "-m", "Review");
  run(ben, "sync");
  await see("Turned down", past.filter({ hasText: "Ben" }));
  assert.match(await past.first().innerText(), /^11\s+Ana/);
});

test("one's held rows stay one's own under a new address", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", numbered(1));
  const [ben] = share(ana, "Ben");
  run(ben, "config", "user.email", "ben@example.org");
  save(ana, "UPDATE t SET a = 11");
  save(ben, "UPDATE t SET a = 12");
  const { page, press, confirm, see, safety } = await open(ben);
  await safety("Saved for review");
  await press("Ben");
  await page.getByLabel("Your email").fill("okoro@example.org");
  await confirm("Save");
  await page.reload();
  await safety("Saved for review");
  await see("Your change waits for review");
});

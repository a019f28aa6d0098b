// A curator's deed acts on the work that was shown, and on no other, however slow the link.
import assert from "node:assert/strict";
import { renameSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gatedBucket, runBehindGate } from "./bucket.js";
import { commit, numbered, query, rig, run } from "./rig.js";

const survey = `${numbered(300)}; UPDATE t SET a = id; CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT); INSERT INTO species VALUES ('ant', 'Ant')`;

/**
 * Makes the survey, of which Ines is the curator.
 * @param {Awaited<ReturnType<typeof rig>>} tools
 * @param {string} hold that rule. Under "backlog", a later sync adds to the branch that waits.
 */
function guarded({ database }, hold) {
  const dir = database("Ines", survey);
  run(dir, "config", "user.email", "ines@example.org");
  for (const [rule, value] of [["curators", "ines@example.org"], ["locked", "species"], ["most-rows", "10"], ["hold", hold]]) run(dir, "rule", rule, value);
  run(dir, "commit", "-m", "Rules");
  return dir;
}

/**
 * @param {string} dir
 * @param {string} sql
 */
function save(dir, sql) {
  commit(dir, sql);
  run(dir, "sync");
}

/**
 * Opens Ines's desk on a folder host, where some work of Ana's waits.
 * @param {import("node:test").TestContext} t
 * @param {string} sql
 */
async function desk(t, sql, hold = "rows") {
  const tools = await rig(t);
  const dir = guarded(tools, hold);
  const [ana] = tools.share(dir, "Ana");
  save(ana, sql);
  run(dir, "fetch");
  return { ...(await tools.open(dir, "#/review")), dir, ana, root: tools.root };
}

/**
 * Opens Ines's desk behind a slow link to a bucket, where an edit of Ana's waits.
 * @param {import("node:test").TestContext} t
 */
async function slowDesk(t, hold = "rows") {
  const tools = await rig(t);
  const office = guarded(tools, hold);
  const { gate, behindGate, beside } = await gatedBucket(tools, office, 100);
  const ana = await beside("Ana");
  save(ana, "UPDATE species SET name = 'Wood ant'");
  const dir = await behindGate("Ines-away");
  run(dir, "config", "user.email", "ines@example.org");
  await runBehindGate(dir, "fetch");
  const waiting = () => (run(office, "fetch"), JSON.parse(run(office, "status", "--json")).reviews.length);
  return { ...(await tools.open(dir, "#/review")), dir, ana, office, gate, waiting };
}

test("Accept takes only the work that it showed, and shows what has come since", async (t) => {
  const { dir, ana, page, press, see, type, shot } = await desk(t, "UPDATE species SET name = 'Wood ant'", "backlog");
  const dialog = page.locator("dialog");
  await press("Accept all…");
  await see("1 changed", dialog);
  save(ana, "DELETE FROM t");
  run(dir, "fetch");
  await press("Accept, and overwrite 1 row");
  await see("More work has come");
  await see("300 deleted", dialog);
  await dialog.getByRole("button", { name: "Accept, and delete 300 rows" }).waitFor();
  await shot("accept-again");
  await type("{Enter}"); // the focus is on Cancel
  await dialog.waitFor({ state: "detached" });
  assert.deepEqual(query(dir, "SELECT count(*), (SELECT name FROM species) FROM t"), ["300,Ant"]);
});

test("on a slow link, work that comes between Accept and its sync goes on waiting", async (t) => {
  const { ana, office, press, confirm, see, safety, waiting } = await slowDesk(t, "backlog");
  await press("Accept all…");
  save(ana, "DELETE FROM t");
  await confirm("Accept, and overwrite 1 row");
  await press("Sync to finish");
  await safety("Saved");
  await see("300 deleted");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT count(*), (SELECT name FROM species) FROM t"), ["300,Wood ant"]);
  assert.equal(waiting(), 1);
});

test("on a slow link, Reject shows work that has come since before it takes that too", async (t) => {
  const { ana, page, press, confirm, see, type, waiting } = await slowDesk(t, "backlog");
  await press("Reject all…");
  await type("Not yet");
  save(ana, "DELETE FROM t");
  await press("Reject");
  await see("300 deleted", page.locator("dialog"));
  assert.equal(waiting(), 1);
  await confirm("Reject");
  await see("It is rejected");
  assert.equal(waiting(), 0);
});

test("Cancel stops a slow Reject, or says that it may be too late", async (t) => {
  const { page, press, see, type, gate, waiting } = await slowDesk(t);
  const reading = gate(/^GET .*manifest/);
  await press("Reject all…");
  await type("Not yet{Enter}");
  await reading.reached;
  await press("Cancel");
  await see("It was stopped, and nothing was done");
  reading();
  assert.equal(waiting(), 1);

  const answer = gate(/^PUT .*manifest/, true);
  await press("Reject all…");
  await type("Not yet{Enter}");
  await answer.reached;
  await type("{Escape}{Escape}");
  await see("may or may not have been done");
  answer();
  assert.equal(waiting(), 0);
  await press("Check the host");
  await see("Nothing waits for review");
  assert.doesNotMatch(await page.locator("body").innerText(), /nothing was done/);
});

test("work that was accepted can't be rejected until that is taken back, and none of it needs the host", async (t) => {
  const { dir, root, page, press, confirm, see, go, type } = await desk(t, "DELETE FROM t");
  renameSync(join(root, "host"), join(root, "away"));
  await press("Accept all…");
  await confirm("Accept, and delete 300 rows");
  await see("You have reviewed this on this laptop");
  assert.equal(await page.getByRole("button", { name: /Reject|Accept/ }).count(), 0);
  assert.deepEqual(query(dir, "SELECT count(*) FROM t"), ["0"]);
  await go("Changes");
  await press("Take back this commit");
  await confirm("Take it back");
  await press("Abort");
  await confirm("Abort");
  renameSync(join(root, "away"), join(root, "host"));
  await press("Reject all…");
  await type("Those are real{Enter}");
  await see("Nothing waits for review");
  run(dir, "sync");
  assert.deepEqual(query(dir, "SELECT count(*), (SELECT count(*) FROM trail_held) FROM t"), ["300,0"]);
});

test("Accept doesn't say that it deletes a row which only gets another key", async (t) => {
  const { dir, press, confirm } = await desk(t, "UPDATE species SET code = 'emmet'; DELETE FROM t WHERE id <= 2", "backlog");
  await press("Accept all…");
  await confirm("Accept, and delete 2 rows");
  assert.deepEqual(query(dir, "SELECT count(*), (SELECT code FROM species) FROM t"), ["298,emmet"]);
});

test("a dropped column says how many values go with it, and the focus is on Cancel", async (t) => {
  const { dir, page, press, see, type, shot } = await desk(t, "ALTER TABLE t DROP COLUMN a");
  await see("300 values of a deleted");
  await press("Accept all…");
  await page.locator("button.danger", { hasText: "Accept, and delete the column a with 300 values" }).waitFor();
  await shot("accept-column");
  await type("{Enter}");
  await press("Review");
  await press("Accept…");
  await page.locator("button.danger", { hasText: "Accept, and delete the column a with 300 values" }).waitFor();
  await type("{Enter}");
  assert.deepEqual(query(dir, "SELECT count(a) FROM t"), ["300"]);
});

test("one sync's mass deletion with its new rows, and its edit of a locked table, go their own ways", async (t) => {
  const { dir, ana, page, press, confirm, see, type, safety, shot } = await desk(t,
    "DELETE FROM t WHERE id > 100; INSERT INTO t VALUES (500, 5, 5); UPDATE species SET name = 'Wood ant'");
  await shot("rules-waiting");
  await press("Review");
  const card = (/** @type {string} */ table) => page.locator(".clash").filter({ has: page.getByRole("heading", { name: table, exact: true }) });
  await see("200 deleted", card("t"));
  await see("which is locked", card("species"));
  await shot("rules-cards");
  assert.doesNotMatch(await page.locator("body").innerText(), /most-rows|Settle all/);
  await press("Turn it down…", card("t"));
  await type("Those counts are real{Enter}");
  await card("t").waitFor({ state: "detached" });
  await press("Accept…", card("species"));
  await see("Wood ant", page.locator("dialog"));
  await confirm("Accept");
  await press("Finish and sync");
  await confirm("Commit and sync");
  await safety("Saved");
  run(ana, "sync");
  for (const laptop of [dir, ana]) assert.deepEqual(query(laptop, "SELECT count(*), (SELECT name FROM species) FROM t"), ["300,Wood ant"]);
  assert.deepEqual(query(ana, "SELECT message FROM trail_resolutions WHERE take = 'ours'"), ["Those counts are real"]);
});

test("the undoing of a change that waits says that it is withdrawn, and it is", async (t) => {
  const tools = await rig(t);
  const dir = guarded(tools, "rows");
  const [ana] = tools.share(dir, "Ana");
  commit(ana, "UPDATE species SET name = 'Wood ant'", "Rename the ant");
  run(ana, "sync");
  const { page, see, press, confirm, safety } = await tools.open(ana, "#/history");
  await page.getByRole("button", { name: /^Rename the ant/ }).first().click();
  await see("Rename the ant", page.locator("h2"));
  await press("Undo…");
  await see("is withdrawn", page.locator("dialog"));
  assert.doesNotMatch(await page.locator("dialog").innerText(), /will wait/);
  await confirm("Undo it");
  await press("Sync");
  await safety("Saved");
  run(dir, "sync");
  assert.deepEqual(query(dir, "SELECT count(*), (SELECT name FROM species) FROM trail_held"), ["0,Ant"]);
});

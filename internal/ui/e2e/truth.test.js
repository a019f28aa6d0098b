// The bar, the cards and the dialogs say what is so now.
import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gatedBucket, runBehindGate } from "./bucket.js";
import { commit, numbered, query, rig, run } from "./rig.js";

/**
 * Has Ana sync a commit in the page, after the host was backed up.
 * @param {import("node:test").TestContext} t
 */
async function syncedSinceBackup(t) {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  const [ben] = share(dir, "Ben");
  const [host, backup] = [folder("host"), folder("backup")];
  cpSync(host, backup, { recursive: true });
  commit(ben, "UPDATE t SET a = 2 WHERE id = 2");
  run(ben, "sync");
  commit(dir, "UPDATE t SET a = 1 WHERE id = 1");
  const ana = await open(dir, "#/review");
  await ana.press("Sync");
  await ana.see("Your work is saved on the host");
  await ana.safety("Saved");
  return { ...ana, dir, ben, host, backup };
}

test("the bar stops saying Saved once it is known that the host has lost the work", async (t) => {
  const { ben, host, backup, press, safety } = await syncedSinceBackup(t);
  rmSync(host, { recursive: true });
  cpSync(backup, host, { recursive: true });
  run(ben, "remote", "recover");
  run(ben, "sync");
  await press("Check the host");
  await safety("Only on this laptop");
});

test("an address whose copy lacks the last sync is not called Saved", async (t) => {
  const { dir, backup, page, press, confirm, safety } = await syncedSinceBackup(t);
  await press("Address and key");
  await page.getByText("Or type them").click();
  await page.getByLabel("Shared address").fill(backup);
  await confirm("Change");
  await safety("Unknown");
  assert.notEqual(JSON.parse(run(dir, "status", "--json")).unsaved, 0);
});

test("work is not said to be on a stick that is forgotten", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  share(dir);
  run(dir, "remote", "add", "stick", folder("stick"));
  commit(dir, "UPDATE t SET a = 1 WHERE id = 1");
  const { press, confirm, see, safety } = await open(dir);
  await press("Sync with stick");
  await see("Your work is on stick, and not yet in the survey");
  await press("Sticks and crew");
  await press("Forget…");
  await confirm("Forget it");
  await safety("Only on this laptop");
});

test("the bar doesn't say Saved while a row or the form is half typed", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  share(dir);
  const { type, press, inGrid, safety } = await open(dir);
  await inGrid();
  await type("{Control+Enter}1");
  await safety("Not committed");
  await type("{Tab}");
  await safety("Not committed");
  await type("{Control+z}");
  await safety("Saved");
  await press("Add row");
  await type("5");
  await safety("Not committed");
  await type("{Escape}{Escape}");
  await safety("Saved");
});

/**
 * Opens the desk on Ben's and Dan's work, which clash with Ana's, and keeps Dan's.
 * @param {import("node:test").TestContext} t
 * @param {string[]} scripts
 */
async function keptTheLast(t, ...scripts) {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", `${numbered(1)}; UPDATE t SET a = 10`);
  for (const [n, laptop] of [dir, ...share(dir, "Ben", "Dan")].entries()) {
    commit(laptop, scripts[n]);
    run(laptop, "sync");
  }
  run(dir, "review");
  const laptop = await open(dir, "#/review");
  await laptop.press("Keep this", laptop.page.getByRole("region", { name: "In review" }).filter({ hasText: "Dan" }));
  await laptop.see("1 clash to settle");
  return { ...laptop, dir, middle: laptop.page.locator(".version.ours") };
}

test("a card shows the value that its answer leaves, after a decision about later work", async (t) => {
  const { dir, middle, type, press, see, confirm } = await keptTheLast(t, ...[20, 30, 40].map((n) => `UPDATE t SET a = ${n}`));
  assert.equal(await middle.locator(".one").innerText(), "40");
  await press("Use another value…");
  await type("20{Enter}");
  await see("That would change nothing");
  await confirm("Cancel");
  await press("Keep this", middle);
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT a FROM t"), ["40"]);
});

test("a card doesn't offer a deletion that a decision about later work has taken back", async (t) => {
  const { dir, middle, press, see } = await keptTheLast(t, "DELETE FROM t", "UPDATE t SET a = 30", "UPDATE t SET a = 40");
  await see("40", middle);
  await press("Keep this", middle);
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT a FROM t"), ["40"]);
});

test("a revoking that is cancelled before it reaches the host is not called done", async (t) => {
  const tools = await rig(t);
  const office = tools.database("Carla", numbered(1));
  run(office, "config", "user.email", "carla@example.org");
  run(office, "rule", "curators", "carla@example.org");
  run(office, "commit", "-m", "Rules");
  const { gate, behindGate } = await gatedBucket(tools, office);
  const dir = await behindGate("Carla2");
  run(dir, "config", "user.email", "carla@example.org");
  await runBehindGate(dir, "invite", join(tools.root, "ben.invitation"), "--name", "Ben <ben@example.org>", "--no-key");
  await runBehindGate(dir, "sync");
  const { page, press, see } = await tools.open(dir, "#/members");
  await press("Revoke…", page.getByRole("row").filter({ hasText: "Ben" }));
  const hanging = gate(/^PUT/);
  await press("Revoke", page.locator("dialog"));
  await hanging.reached;
  await press("Cancel");
  await see("That counts only once you have synced");
  hanging();
});

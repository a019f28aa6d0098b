// The bar, the cards and the dialogs say what is so now.
import assert from "node:assert/strict";
import { cpSync, rmSync, writeFileSync } from "node:fs";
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
  run(dir, "sync");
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

test("the bar doesn't say Saved while a row is half typed", async (t) => {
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
  await type("{Escape}");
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
  await laptop.see("1 clash to settle", laptop.page.locator("h1"));
  return { ...laptop, dir, middle: laptop.page.locator(".version.ours") };
}

test("a card shows the value that its answer leaves, after a decision about later work", async (t) => {
  const { dir, middle, type, press, see } = await keptTheLast(t, ...[20, 30, 40].map((n) => `UPDATE t SET a = ${n}`));
  assert.equal(await middle.locator(".one").innerText(), "40");
  await press("Use another value…");
  await type("20{Enter}");
  await see("20", middle);
  assert.deepEqual(query(dir, "SELECT ours || ' against ' || theirs FROM trail_conflicts"), ["20 against 40"]);
  await press("Keep this", middle);
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT a FROM t"), ["20"]);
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

test("the reason for turning work down outlasts a restart", async (t) => {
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
  const first = await open(dir, "#/review");
  await first.press("Review");
  await first.press("Turn it down…");
  await first.type("Those counts are real{Enter}");
  await first.see("Everything is settled");
  await first.stop();
  const { page, press } = await open(dir, "#/review");
  await press("Finish and sync");
  assert.equal(await page.getByLabel("What did you do?").inputValue(), "Those counts are real");
});

test("the preview of an undoing counts what it will delete", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", numbered(1));
  commit(dir, "INSERT INTO t (id) VALUES (2)");
  const { page, press, see } = await open(dir, "#/history");
  await press("Undo…");
  await see("1 deleted", page.locator("dialog"));
});

test("a survey is not started in a host's folder, and can be joined from a stick", async (t) => {
  const { root, database, share, folder, doubleClick } = await rig(t);
  const dir = database("Carla", numbered(1));
  run(dir, "config", "user.email", "carla@example.org");
  run(dir, "rule", "curators", "carla@example.org");
  run(dir, "commit", "-m", "Rules");
  share(dir);
  run(dir, "invite", join(root, "ben.invitation"), "--name", "Ben <ben@example.org>");
  run(dir, "remote", "add", "stick", folder("stick"));
  run(dir, "sync", "stick");
  const { page, press, see } = await doubleClick(folder("home"));
  await page.getByText("Start a survey").click();
  await page.getByLabel("Folder on this laptop").fill(folder("host"));
  await press("Create it");
  await see("would stop everybody from joining");
  rmSync(folder("host"), { recursive: true });
  await page.getByText("Join a survey").click();
  await page.getByLabel("Invitation", { exact: true }).setInputFiles(join(root, "ben.invitation"));
  await page.getByLabel("Your crew's stick").fill(folder("stick"));
  await page.getByLabel("Folder on this laptop").fill(join(root, "tent"));
  await press("Join");
  await see("branch main");
  assert.deepEqual(query(join(root, "tent"), "SELECT id FROM t"), ["1"]);
});

test("a result without an end is refused a copy, and two results are offered no download", async (t) => {
  const { database, open } = await rig(t);
  const { page, press, see } = await open(database("Ana", numbered(1)), "#/sql");
  await page.getByLabel("SQL", { exact: true }).fill("SELECT 1; WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT n FROM s");
  await press("Run");
  await press("Copy");
  await see("too much to copy");
  assert.equal(await page.getByRole("button", { name: "Download…" }).count(), 0);
});

test("work that waits whole is shown under its author, and not under whoever carried it", async (t) => {
  const { root, database, share, folder, open } = await rig(t);
  const office = database("Carla", numbered(2));
  run(office, "config", "user.email", "carla@example.org");
  run(office, "rule", "curators", "carla@example.org");
  run(office, "commit", "-m", "Rules");
  share(office);
  const [ana, ben] = ["Ana", "Ben"].map((name) => {
    run(office, "invite", join(root, `${name}.invitation`), "--name", `${name} <${name}@example.org>`);
    run(root, "join", join(root, `${name}.invitation`), name);
    run(folder(name), "remote", "add", "stick", folder("stick"));
    return folder(name);
  });
  run(office, "members", "revoke", "ana@example.org");
  for (const [n, laptop] of [ana, ben].entries()) {
    commit(laptop, `UPDATE t SET a = 1 WHERE id = ${n + 1}`);
    run(laptop, "sync", "stick");
  }
  run(ben, "sync");
  run(office, "sync");
  const authors = query(office, "SELECT DISTINCT author FROM trail_held WHERE table_name = 't'").map((author) => author.split(" ")[0]);
  assert.ok(authors.includes("Ana"));
  const { page, go, see } = await open(office, "#/review");
  for (const author of authors) await see(author, page.locator(".card.waiting .row b"));
  await go("Rows that wait");
  for (const author of authors) await page.locator(".card.waiting .row b").getByText(author, { exact: true }).first().waitFor();
  await go("Members");
  for (const author of authors) await see(/\d rows?/, page.getByRole("row").filter({ hasText: author }));
});

test("the survey's own stick, given as a new address, is called a carrier", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ana", numbered(1));
  share(dir);
  run(dir, "remote", "add", "stick", folder("stick"));
  run(dir, "sync", "stick");
  const { page, press, see } = await open(dir);
  await press("Address and key");
  await page.getByText("Or type them").click();
  await page.getByLabel("Shared address").fill(folder("stick"));
  await press("Change");
  await see("is a carrier of this survey");
});

test("Fetch files counts those that the cache has kept", async (t) => {
  const { root, database, share, open } = await rig(t);
  const files = ["a", "b", "c", "d"].map((name) => {
    writeFileSync(join(root, name), name.repeat(400_000));
    return `(attach('${join(root, name)}'))`;
  });
  const [ben] = share(database("Ana", `CREATE TABLE t (photo FILE); INSERT INTO t VALUES ${files}`), "Ben");
  run(ben, "config", "files.cache", "1");
  const { press, see } = await open(ben);
  await press("Fetch files");
  await see("The cache has no room");
  await see(`On this laptop: ${JSON.parse(run(ben, "files", "--json")).cached.files} file`);
});

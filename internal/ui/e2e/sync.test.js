// What the page says during a sync and after it, and how it shows the rows that wait.
import assert from "node:assert/strict";
import { cpSync, renameSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { gatedBucket } from "./bucket.js";
import { commit, query, rig, run } from "./rig.js";

const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill');
  CREATE TABLE counts (site INTEGER REFERENCES sites, species TEXT, n INTEGER); INSERT INTO counts VALUES (1, 'mayfly', 10), (1, 'midge', 20)`;

test("a sync says saved before it has downloaded anything, and then merged and up to date", async (t) => {
  const tools = await rig(t);
  const { database, open } = tools;
  const ana = database("Ana", `${survey}; CREATE TABLE photos (id INTEGER PRIMARY KEY, bytes BLOB)`);
  const { gate, behindGate } = await gatedBucket(tools, ana);
  const ben = await behindGate("Ben");
  commit(ana, "INSERT INTO photos VALUES (1, randomblob(400000))");
  run(ana, "sync");
  commit(ben, "UPDATE counts SET n = 11 WHERE n = 10");
  const { page, press, see, safety, shot } = await open(ben);
  const bar = page.locator(".safety");
  const swap = gate(/^PUT .*manifest/);
  const download = gate(/^GET .*packs\//);
  await press("Sync");
  await safety("Saving…", { syncing: true });
  swap();
  await safety("Saved", { syncing: true });
  await see("Merging…", bar);
  await shot("sync-saved");
  await press("Stop", page.locator(".topbar"));
  await see("Anyone's next sync merges it");
  await see("It isn't merged yet", bar);
  assert.doesNotMatch(await page.locator("body").innerText(), /context|cancel/i);

  // With nothing to save, the work is never said to be off the host.
  await page.evaluate(() => new MutationObserver(() => (document.body.dataset.said += document.querySelector(".safety")?.textContent ?? ""))
    .observe(document.body, { childList: true, subtree: true }));
  await press("Sync");
  await page.locator(".topbar").getByRole("button", { name: "Stop" }).waitFor();
  assert.equal(await page.locator(".toast").count(), 0);
  download();
  await see("This laptop is up to date");
  assert.doesNotMatch(await page.locator("body").getAttribute("data-said") ?? "", /isn't on the host/);
  assert.deepEqual(query(ben, "SELECT (SELECT count(*) FROM photos), sum(n) FROM counts"), ["1,31"]);
});

test("held rows are listed and marked, a new one too, until they are settled", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", survey);
  const [ben] = share(ana, "Ben");
  commit(ana, "DELETE FROM sites WHERE id = 2; UPDATE counts SET n = 11 WHERE n = 10; UPDATE sites SET name = 'Old mill' WHERE id = 3");
  run(ana, "sync");
  commit(ben, "INSERT INTO counts VALUES (2, 'caddis', 5), (1, 'leech', 1); UPDATE counts SET n = 12 WHERE n = 10; DELETE FROM sites WHERE id = 3");
  const { page, press, see, safety, go, shot, cell, confirm } = await open(ben, "#/table?name=counts");
  await press("Sync");
  await safety("Saved for review");
  await see("See the 3 rows that wait for review");
  await see("This laptop is up to date");
  await see("caddis", page.locator(".ghosts"));
  await see("Your new row waits for review", page.locator(".ghosts"));
  assert.equal(await cell(0, 2).textContent(), "1112");
  await see("Your change waits for review", page.locator("tbody tr").first());
  assert.equal(await page.locator("tr.held").count(), 2);
  await shot("held-grid");
  await page.getByLabel("Search").fill("midge");
  await page.locator("tr.held").first().waitFor({ state: "detached" });
  await go("sites");
  await see("Your deletion waits for review");

  run(ana, "sync");
  const colleague = await open(ana, "#/table?name=counts");
  await colleague.see("Ben's new row waits for review");
  await colleague.safety("Saved");

  await page.locator(".safety").getByRole("link", { name: "3 rows" }).click();
  await see("caddis");
  await see("12", page.locator("ins"));
  await shot("held");
  await press("Settle it yourself");
  await press("Settle all 3…");
  await page.getByLabel("For each of them").selectOption("theirs");
  await see("leaves 0");
  await page.locator("dialog").getByRole("button", { name: /^Settle them/ }).click();
  await see("Everything is settled");
  await press("Finish and sync");
  await confirm("Commit and sync");
  await safety("Saved");
  await go("counts");
  await see("caddis", page.locator("tbody").first());
  assert.equal(await page.locator("tr.held, .chip.held").count(), 0);
  assert.equal(await page.getByRole("link", { name: "Rows that wait" }).count(), 0);
});

test("a failed sync's message goes once it is no longer true", async (t) => {
  const { root, database, share, open } = await rig(t);
  const dir = database("Ana", survey);
  share(dir);
  commit(dir, "DELETE FROM counts");
  const { page, press, see, safety } = await open(dir);
  renameSync(join(root, "host"), join(root, "away"));
  await press("Sync");
  await see("The host can't be reached");
  renameSync(join(root, "away"), join(root, "host"));
  run(dir, "sync");
  await safety("Saved");
  assert.equal(await page.locator(".toast").count(), 0);
});

test("another survey's address is refused in the page's words, with no offer to recover it", async (t) => {
  const { root, database, share, open } = await rig(t);
  share(database("Ana", survey));
  const dir = database("Ben", "CREATE TABLE t (n INTEGER)");
  run(dir, "remote", "add", "origin", join(root, "host"));
  const { page, press, see } = await open(dir);
  await press("Sync");
  await see("The sync failed");
  assert.doesNotMatch(await page.locator("body").innerText(), /Recover|Clone|pull/);
});

test("a host that was restored from a backup is recovered on the page", async (t) => {
  const { root, database, share, open } = await rig(t);
  const dir = database("Ana", survey);
  share(dir);
  const host = join(root, "host");
  cpSync(host, `${host}-backup`, { recursive: true });
  commit(dir, "UPDATE counts SET n = n + 1");
  run(dir, "sync");
  rmSync(host, { recursive: true });
  renameSync(`${host}-backup`, host);
  const { press, see, safety, confirm } = await open(dir);
  await press("Sync");
  await safety("Unknown");
  await see("Someone must press Recover");
  await press("Recover");
  await confirm("Recover and sync");
  await safety("Saved");
  run(root, "clone", host, "Ben");
  assert.deepEqual(query(join(root, "Ben"), "SELECT sum(n) FROM counts"), ["32"]);
});

test("a clash on a side branch is settled on the laptop, and is not called saved before that", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", survey);
  const [ben] = share(ana, "Ben");
  run(ana, "switch", "-c", "north");
  run(ana, "sync");
  run(ben, "fetch");
  run(ben, "switch", "north");
  commit(ana, "UPDATE counts SET n = 11 WHERE n = 10");
  run(ana, "sync");
  commit(ben, "UPDATE counts SET n = 12 WHERE n = 10");
  const { page, press, see, safety, confirm } = await open(ben);
  await press("Sync");
  await see("it isn't on the host yet", page.locator(".toast"));
  await page.getByRole("link", { name: "Settle the 1 clash" }).click();
  await press("Keep this", page.getByRole("region", { name: "This laptop" }));
  await press("Finish and sync");
  await confirm("Commit and sync");
  await safety("Saved");
  run(ana, "sync");
  assert.deepEqual(query(ana, "SELECT n FROM counts ORDER BY n"), ["12", "20"]);
});

test("work that a restored home has lost, and that clashes with newer work, is reviewed on the page", async (t) => {
  const { root, database, share, open } = await rig(t);
  const ana = database("Ana", survey);
  const [ben] = share(ana, "Ben");
  const host = join(root, "host");
  cpSync(host, `${host}-backup`, { recursive: true, preserveTimestamps: true });
  commit(ana, "UPDATE counts SET n = n + 1");
  run(ana, "sync");
  rmSync(host, { recursive: true });
  renameSync(`${host}-backup`, host);
  commit(ben, "UPDATE counts SET n = 15 WHERE n = 10");
  run(ben, "sync");
  run(ana, "remote", "recover");
  for (const dir of [ana, ben]) run(dir, "sync");
  const { page, press, see, safety, confirm, shot } = await open(ben, "#/review");
  await see("The home has lost this work", page.locator("main"));
  await shot("fork");
  await press("Review");
  await press("Keep this", page.getByRole("region", { name: "In review" }));
  await press("Finish and sync");
  await confirm("Commit and sync");
  await safety("Saved");
  run(ana, "sync");
  assert.deepEqual(query(ana, "SELECT n FROM counts ORDER BY n"), ["11", "21"]);
});

test("rescued work is listed under Review, and is merged only when asked", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", survey);
  const [ben] = share(ana, "Ben");
  run(ana, "switch", "-c", "rescued/0123456789ab");
  commit(ana, "INSERT INTO counts VALUES (2, 'newt', 1)");
  run(ana, "sync");
  run(ben, "sync");
  const { page, press, see, confirm } = await open(ben, "#/review");
  await see("rescued/0123456789ab", page.locator("main"));
  assert.deepEqual(query(ben, "SELECT n FROM counts WHERE site = 2"), []);
  await press("Merge…");
  await confirm("Merge it");
  assert.deepEqual(query(ben, "SELECT n FROM counts WHERE site = 2"), ["1"]);
});

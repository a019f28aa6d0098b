// Committing, undoing and sharing.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const tallies = "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER); INSERT INTO t VALUES (1, 10), (2, 20)";

/** @param {string} dir */
const lastAuthor = (dir) => query(dir, "SELECT author FROM trail_log LIMIT 1")[0];

test("a change that is made while the commit's dialog is open is shown first", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", tallies);
  const { page, cell, type, press, see, safety } = await open(dir);
  await cell(0, 1).click();
  await type("31{Enter}");
  await press("Commit");
  await see("1 changed", page.locator("dialog"));
  run(dir, "sql", "DELETE FROM t WHERE id = 2");
  await type("Recount{Enter}");
  await see("1 deleted", page.locator("dialog"));
  assert.deepEqual(query(dir, "SELECT count(*) FROM trail_log WHERE message = 'Recount'"), ["0"]);
  await type("{Enter}");
  await safety("Only on this laptop");
  assert.deepEqual(query(dir, "SELECT count(*) FROM trail_log WHERE message = 'Recount'"), ["1"]);
});

test("nothing is committed under the computer's login name", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", tallies);
  commit(dir, "UPDATE t SET n = 13 WHERE id = 1");
  run(dir, "config", "user.name", "");
  run(dir, "config", "user.email", "ana@example.org");
  const { page, cell, type, press, see, safety, go, confirm } = await open(dir);
  await cell(1, 1).click();
  await type("31{Enter}");
  await press("Commit");
  await page.getByLabel("Your name").waitFor();
  await type("Recount{Tab}  {Enter}");
  await see("name can't be blank");
  await type("Ana{Enter}");
  await safety("Only on this laptop");
  assert.equal(lastAuthor(dir), "Ana <ana@example.org>");

  run(dir, "config", "user.name", "");
  await see("Give your name");
  await go("History");
  await press("Undo…");
  await page.getByLabel("Your name").waitFor();
  await type("Ben{Enter}");
  await see("Undo this commit?");
  await confirm("Undo it");
  assert.equal(lastAuthor(dir), "Ben <ana@example.org>");
});

test("a sync asks for the name that signs its merge", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("ana", tallies);
  const [ben] = share(ana, "ben");
  commit(ana, "UPDATE t SET n = n + 1 WHERE id = 1");
  run(ana, "sync");
  commit(ben, "UPDATE t SET n = n + 2 WHERE id = 1");
  run(ben, "config", "user.name", "");
  const { page, type, press, safety } = await open(ben);
  await press("Sync");
  await page.getByLabel("Your name").waitFor();
  await type("Ben Okoro{Enter}");
  await safety("Saved");
  assert.equal(lastAuthor(ben), "Ben Okoro");
});

test("a commit is undone once, however often Undo is pressed", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", tallies);
  commit(dir, "UPDATE t SET n = n + 3 WHERE id = 1", "Three more");
  const { page, type, press, see, shot } = await open(dir, "#/history");
  await press("Undo…");
  await see("Undo this commit?");
  await type("{Enter}");
  await page.locator("dialog").waitFor({ state: "detached" });
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["10", "20"]);
  for (let again = 0; again < 2; again++) {
    await press("Undo…");
    await see("Undo this commit?");
    await type("{Enter}");
    await see(/already undone/i, page.getByRole("alert"));
    await shot("undone");
    await type("{Escape}");
  }
  assert.deepEqual(query(dir, "SELECT n FROM t"), ["10", "20"]);
});

test("an address that would be a folder on this laptop is refused", async (t) => {
  const { root, folder, database, open } = await rig(t);
  const dir = database("ana", tallies);
  const { page, type, press, see, safety, shot } = await open(dir);
  await press("Sync");
  await page.getByLabel("Shared address").waitFor();
  for (const address of ["rivers", "www.example.org", "user@server:rivers", "~/rivers", "surveys/rivers", join(dir, "shared")]) {
    await type(`{Control+a}${address}{Enter}`);
    await see(address, page.getByRole("alert"));
    assert.equal(run(dir, "remote").trim(), "no remotes");
  }
  await shot("address");
  await type(`{Control+a}${folder("host")}{Enter}`);
  await safety("Saved");
  assert.ok(!existsSync(join(root, "rivers")) && !existsSync(join(dir, "shared")));

  const ben = await open(folder("ben"));
  await ben.page.getByText("Copy from an address").click();
  await ben.page.getByLabel("Shared address").click();
  await ben.type("host{Enter}");
  await ben.see("full path of a shared folder", ben.page.getByRole("alert"));
});

test("Ctrl+S and Enter commit without a message, and the next row is not taken for one", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (species TEXT, n INTEGER)");
  const { type, inGrid, kept } = await open(dir);
  await inGrid();
  await type("BA{Tab}1{Enter}{Control+s}{Enter}DM{Tab}2{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t ORDER BY n"), ["BA,1", "DM,2"]);
  assert.deepEqual(query(dir, "SELECT message FROM trail_log LIMIT 2"), ["Edit t", "Start"]);
});

// Faults that are known and not mended. Each test says what should happen, and is expected to fail.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

const known = { todo: true };

test("a value stays with a row that has no title when that trades its key", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${numbered(2)}; UPDATE t SET a = 10 * id`);
  const { cell, type, saved } = await open(dir);
  await cell(0, 2).click();
  await type("1");
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9");
  await type("1{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT a, b FROM t WHERE a = 20"), ["20,"]);
});

test("rows that are typed while the program is stopped are listed once it is back", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("11{Enter}");
  await first.saved();
  const second = await open(dir);
  await second.caughtUp();
  assert.equal(await second.page.locator(".refused form").count(), 1);
});

test("a script saves the random value that its preview shows", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const { page, press, see } = await open(dir, "#/sql");
  await page.getByLabel("SQL", { exact: true }).fill("UPDATE t SET a = abs(random())");
  await press("Run");
  await see("Nothing is saved yet");
  const shown = (await page.locator("main").innerText()).replaceAll(",", "");
  await press("Save the change");
  await see("Changed 1 row");
  assert.ok(shown.includes(query(dir, "SELECT a FROM t")[0]));
});

test("a colleague's commit from a stick is not called one's own work", known, async (t) => {
  const { database, share, folder, open } = await rig(t);
  const ana = database("Ana", numbered(1));
  const [ben] = share(ana, "Ben");
  commit(ana, "UPDATE t SET a = 1");
  for (const laptop of [ana, ben]) {
    run(laptop, "remote", "add", "stick", folder("stick"));
    run(laptop, "sync", "stick");
  }
  const { page, inGrid } = await open(ben);
  await inGrid();
  assert.doesNotMatch(await page.locator(".safety").innerText(), /Your work is on/);
});

test("a value that was withdrawn from review is marked in its cell's past", known, async (t) => {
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

test("a card doesn't put Ana's value under Ben's name", known, async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", `${numbered(1)}; UPDATE t SET a = 10`);
  for (const [n, laptop] of [dir, ...share(dir, "Ben", "Dan")].entries()) {
    commit(laptop, ["UPDATE t SET a = 20", "UPDATE t SET a = 30", "DELETE FROM t"][n]);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page } = await open(dir, "#/review");
  await page.locator(".version.ours").first().waitFor();
  assert.deepEqual((await page.locator(".version.ours").allInnerTexts()).filter((text) => /Ben[^]*20/.test(text)), []);
});

test("the reason for a refusal in a merge that was aborted is not offered as the message", known, async (t) => {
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

test("the bar counts only one's own rows of work that waits whole", known, async (t) => {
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
  const [own] = query(ben, "SELECT count(*) FROM trail_held WHERE author LIKE 'Ben%'");
  const { page, safety } = await open(ben);
  await safety("Saved for review");
  assert.equal(/(\d+) rows? of yours/.exec(await page.locator(".safety").innerText())?.[1] ?? "0", own);
});

test("a value stays with a row that has no column called name when that trades its key", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO t (id, site) VALUES (1, 'Weir'), (2, 'Ford'), (3, 'Mill')");
  const { cell, type, saved, caughtUp } = await open(dir);
  await cell(0, 2).click();
  await type("1{Enter}");
  await saved();
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 3; UPDATE t SET id = 3 WHERE id = 9");
  await caughtUp();
  await type("2{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT n FROM t WHERE site = 'Mill' AND n NOT NULL"), []);
});

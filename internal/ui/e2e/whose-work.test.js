// The bar and the cards call work only its author's.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

test("a colleague's commit from a stick is not called one's own work", async (t) => {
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

test("a card doesn't put Ana's value under Ben's name", async (t) => {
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

test("the bar counts only one's own rows of work that waits whole", async (t) => {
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

test("Review doesn't say that nothing waits when a stick has told of a row that does", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const ana = database("Ana", numbered(1));
  const [ben, dan] = share(ana, "Ben", "Dan");
  for (const [n, laptop] of [ana, ben].entries()) {
    commit(laptop, `UPDATE t SET a = ${n + 1}`);
    run(laptop, "sync");
  }
  for (const laptop of [ben, dan]) {
    run(laptop, "remote", "add", "stick", folder("stick"));
    run(laptop, "sync", "stick");
  }
  const { see } = await open(dan, "#/review");
  await see("1 row waits for review");
});

test("the bar says that it hasn't heard of a photo that a colleague has carried home", async (t) => {
  const { root, database, share, folder, open } = await rig(t);
  const ana = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)");
  const [ben] = share(ana, "Ben");
  writeFileSync(join(root, "weir.jpg"), "a weir");
  commit(ana, `INSERT INTO t VALUES (1, attach('${join(root, "weir.jpg")}'))`);
  for (const laptop of [ana, ben]) {
    run(laptop, "remote", "add", "stick", folder("stick"));
    run(laptop, "sync", "stick");
  }
  run(ben, "sync");
  run(ben, "sync", "stick");
  run(ana, "sync", "stick");
  const { page, see, press, safety } = await open(ana);
  await see("Your rows are, but this laptop hasn't heard that its home has 1 file from a carrier", page.locator(".safety"));
  await press("Sync");
  await safety("Saved");
});

test("the bar doesn't count a laptop's key among the rows that wait", async (t) => {
  const { root, database, share, folder, open } = await rig(t);
  const office = database("Carla", numbered(2));
  run(office, "config", "user.email", "carla@example.org");
  run(office, "rule", "curators", "carla@example.org");
  run(office, "commit", "-m", "Rules");
  share(office);
  run(office, "invite", join(root, "ana.invitation"), "--name", "Ana <ana@example.org>");
  run(office, "remote", "add", "stick", folder("stick"));
  run(office, "sync", "stick");
  run(root, "join", join(root, "ana.invitation"), "Ana", "--from", folder("stick"));
  run(office, "members", "revoke", "ana@example.org");
  const ana = folder("Ana");
  commit(ana, "UPDATE t SET a = 1 WHERE id = 1");
  run(ana, "remote", "add", "home", folder("host"));
  run(ana, "sync", "home");
  assert.deepEqual(query(ana, "SELECT table_name FROM trail_held ORDER BY 1"), ["t", "trail_keys"]);
  const { page, see } = await open(ana);
  await see("1 row of yours waits", page.locator(".safety"));
});

// A review shows what was there and whose work it is, and offers only the answers that it can give.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const traps = "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES ('T1', 100, NULL)";

/**
 * Has some people each sync a change to the survey of Ines, who is its curator.
 * @param {import("node:test").TestContext} t
 * @param {string} sql
 * @param {Record<string, string>} scripts
 * @param {string[][]} [rules]
 */
async function afterSyncs(t, sql, scripts, rules = []) {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", sql);
  run(dir, "config", "user.email", "ines@example.org");
  for (const rule of [["curators", "ines@example.org"], ...rules]) run(dir, "rule", ...rule);
  run(dir, "commit", "-m", "Rules");
  const laptops = share(dir, ...Object.keys(scripts));
  for (const [n, script] of Object.values(scripts).entries()) {
    commit(laptops[n], script, "The day's work");
    run(laptops[n], "sync");
  }
  run(dir, "sync");
  return { dir, laptops, open };
}

/** @param {string} dir */
const waitingIn = (dir) => query(dir, "SELECT DISTINCT branch FROM trail_held")[0];

test("a corrected key and an addition make one row, and two only after a question", async (t) => {
  const { dir, open } = await afterSyncs(t, traps, { Ana: "UPDATE traps SET id = 'T01'", Ben: "UPDATE traps SET n = n + 3" });
  run(dir, "review");
  const { page, press, see, shot } = await open(dir, "#/review");
  await page.getByRole("button", { name: "They are two rows: keep both" }).waitFor();
  await shot("corrected-key");
  await press("They are two rows: keep both");
  await see("This makes two rows of one");
  await press("Cancel");
  await press("It is one row, with both changes: id T01, n 103");
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT id, n FROM traps"), ["T01,103"]);
});

test("a count that was typed over a change shows the true earlier one, and doesn't offer it", async (t) => {
  const { dir, open } = await afterSyncs(t, traps, { Ana: "UPDATE traps SET n = n + 5, note = 'a'", Ben: "UPDATE traps SET n = 40", Dev: "UPDATE traps SET n = n + 7, note = 'd'" });
  const { page, press, see, confirm, shot } = await open(dir, "#/review");
  await press("Review all 2");
  await press("Use another value…", page.locator(".clash").filter({ hasText: "40" }));
  await page.locator("dialog textarea").fill("52");
  await confirm("Use this value");
  const card = page.locator(".clash").filter({ hasText: "107" });
  const before = card.getByRole("region", { name: "Before" });
  await see("100", before);
  await shot("included-count");
  assert.equal(await before.getByRole("button").count(), 0);
});

test("a count's card names all who added to it", async (t) => {
  const { dir, open } = await afterSyncs(t, traps, { Ana: "UPDATE traps SET n = n + 5", Dev: "UPDATE traps SET n = n + 7", Ben: "UPDATE traps SET n = 40" });
  run(dir, "review");
  const { page, see, shot } = await open(dir, "#/review");
  await see("Ana and Dev", page.getByRole("region", { name: "Shared" }));
  await shot("count-authors");
});

test("adding up in bulk counts only the frozen rows that it changes", async (t) => {
  const sql = "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, done BOOLEAN); INSERT INTO t VALUES (1, 10, 0), (2, 10, 0)";
  const { dir, laptops: [ben], open } = await afterSyncs(t, sql, { Ben: "UPDATE t SET done = NULL" }, [["frozen", "t WHERE done"]]);
  commit(dir, "UPDATE t SET n = 15, done = 1");
  run(dir, "sync");
  commit(ben, "UPDATE t SET n = n + 3 WHERE id = 1; UPDATE t SET n = 20 WHERE id = 2");
  run(ben, "sync");
  run(dir, "review");
  const { page, press, see } = await open(dir, "#/review");
  await press("Settle all 2…");
  await page.getByLabel("For each of them").selectOption("add");
  await see("This changes 1 frozen row.");
});

test("accepted work is not said to include the rows that went with a site that was turned down", async (t) => {
  const sql = "CREATE TABLE sites (id TEXT PRIMARY KEY); CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites); INSERT INTO sites VALUES ('weir')";
  const { dir, open } = await afterSyncs(t, sql, { Ben: "INSERT INTO sites VALUES ('ford'); INSERT INTO samples VALUES (1, 'weir'), (2, 'ford')" }, [["locked", "sites,samples"]]);
  run(dir, "review", waitingIn(dir));
  run(dir, "resolve", "--theirs", "--table", "samples");
  run(dir, "resolve", "--ours");
  run(dir, "sync", "-m", "There is no ford");
  assert.deepEqual(query(dir, "SELECT id FROM samples"), ["1"]);
  const { see } = await open(dir, "#/decisions");
  await see(/accepted the work of Ben, which changes samples.*but not the rows that went with the work that was turned down/);
});

test("the undoing of a commit leaves out its rejected rows, whose hold is marked too", async (t) => {
  const sql = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 5); CREATE TABLE u (id INTEGER PRIMARY KEY)";
  const { dir, laptops: [ben], open } = await afterSyncs(t, sql, { Ben: "UPDATE t SET n = 9; INSERT INTO u VALUES (1)" }, [["locked", "t"]]);
  run(dir, "review", "--reject", waitingIn(dir), "-m", "No");
  run(ben, "sync");
  const [hash] = query(ben, "SELECT commit_hash FROM trail_log WHERE message = 'The day''s work'");
  const { page, see, press, confirm, safety, shot } = await open(ben, `#/history?commit=${hash}`);
  await see("turned down", page.locator(".commits li").filter({ hasText: "Held for review" }));
  await shot("rejected-hold");
  await press("Undo…");
  await confirm("Undo it");
  await safety("Only on this laptop");
  assert.deepEqual(query(ben, "SELECT n, (SELECT count(*) FROM u) FROM t"), ["5,0"]);
});

test("the undoing of a commit doesn't offer the value that was turned down", async (t) => {
  const { dir, laptops: [, ben], open } = await afterSyncs(t, traps, { Ana: "UPDATE traps SET note = 'wet'", Ben: "UPDATE traps SET note = 'dry'" });
  const [hash] = query(ben, "SELECT commit_hash FROM trail_log WHERE message = 'The day''s work' AND author LIKE 'Ben%'");
  run(dir, "review", "--reject", waitingIn(dir), "-m", "No");
  run(ben, "sync");
  run(ben, "revert", hash);
  const { page, see } = await open(ben, "#/review");
  await see("may never have been in the survey");
  assert.equal(await page.getByRole("region", { name: "That commit gave" }).getByRole("button").count(), 0);
});

// An answer that is refused names a way on, and the page can take it to the end of the review.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const survey = `CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT); INSERT INTO sites VALUES ('A', 'weir'), ('B', 'mill');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE ON DELETE CASCADE); INSERT INTO samples VALUES ('S1', 'A')`;

/**
 * Has Ana and then Ben commit some scripts and sync, and opens the review.
 * @param {import("node:test").TestContext} t
 * @param {string[]} anas
 * @param {string} bens
 */
async function inReview(t, anas, bens) {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", survey);
  const [ana, ben] = share(dir, "Ana", "Ben");
  for (const script of anas) commit(ana, script, script.split(" ")[0]);
  commit(ben, bens);
  for (const laptop of [ana, ben]) run(laptop, "sync");
  run(dir, "review");
  return { dir, ...(await open(dir, "#/review")) };
}

const drop = ["INSERT INTO samples VALUES ('S2', 'B')", "DROP TABLE samples; UPDATE sites SET name = 'old mill' WHERE code = 'B'"];

test("a table that can't be kept comes back by the undoing of its drop, and of nothing else", async (t) => {
  const { dir, page, press, see, confirm, safety, shot } = await inReview(t, drop, "INSERT INTO samples VALUES ('S3', 'A')");
  await press("Keep this", page.getByRole("region", { name: "In review" }));
  await see("Keep “Shared” instead");
  assert.doesNotMatch(await page.locator("dialog").innerText(), /ours|theirs|--/);
  await shot("way-on");
  await press("Undo the earlier change first…");
  await see("DROP", page.locator("dialog .summaries"));
  await shot("abort-and-undo");
  await confirm("Abort, and undo");
  await see("That is undone on this laptop");
  await press("Review", page.locator(".waiting"));
  await press("Sync to finish");
  await safety("Saved");
  assert.deepEqual(query(dir, "SELECT label, name FROM samples JOIN sites ON site = code"), ["S1,weir", "S2,old mill", "S3,weir"]);
});

test("an answer to many settles the others, and names the clash that it passes over", async (t) => {
  const { dir, page, press, see, confirm, shot } = await inReview(t, drop, "INSERT INTO samples VALUES ('S3', 'A'); UPDATE sites SET name = 'ford' WHERE code = 'B'");
  await press("Settle all 2…");
  await page.getByLabel("For each of them").selectOption("theirs");
  await see("1 clash can't take this answer");
  await see("This settles 1 clash, and leaves 1");
  await shot("passed-over");
  await confirm("Settle them");
  await see("1 clash to settle", page.locator("h1"));
  await press("Keep this", page.getByRole("region", { name: "In review" }));
  await press("Keep “Shared” instead");
  await press("Delete the table samples and 2 rows");
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT name FROM sites"), ["weir", "ford"]);
});

test("a script says which clash it passes over before it is saved", async (t) => {
  const { dir, page, go, press, see } = await inReview(t, drop, "INSERT INTO samples VALUES ('S3', 'A'); UPDATE sites SET name = 'ford' WHERE code = 'B'");
  await go("SQL");
  await page.getByLabel("SQL", { exact: true }).fill("UPDATE trail_conflicts SET take = 'theirs'");
  await press("Run");
  await see("Nothing is saved yet");
  await see("1 clash can't take this answer");
  assert.deepEqual(query(dir, "SELECT count(*) FROM trail_conflicts"), ["2"]);
});

test("late values that can't wait for a curator are sealed once she has undone the drop", async (t) => {
  const { database, share, open } = await rig(t);
  const office = database("Carla", "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO nests VALUES (1, NULL)");
  run(office, "config", "user.email", "carla@example.org");
  run(office, "readers", "add", "office", "carla@example.org", "--spare", `${office}.spare`);
  const [field] = share(office, "Carla2");
  run(field, "config", "user.name", "Carla");
  run(field, "config", "user.email", "carla@example.org");
  commit(field, "UPDATE nests SET phone = '007'");
  commit(office, "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office); INSERT INTO nests VALUES (2, '009')");
  commit(office, "ALTER TABLE nests DROP COLUMN phone", "No phones");
  run(office, "sync");
  const { page, press, see, confirm, safety, shot } = await open(field, "#/review");
  const sync = () => press("Sync", page.locator(".topbar"));
  await sync();
  await press("Keep this", page.getByRole("region", { name: "This laptop" }));
  await press("Leave it to a curator…");
  await see("No phones", page.locator("dialog"));
  await see("ask the curator to undo those first");
  await shot("leave-to-a-curator");
  await press("Cancel");
  run(office, "revert", "HEAD", "--table", "nests");
  run(office, "sync");
  await press("Abort");
  await confirm("Abort");
  await safety("Only on this laptop");
  await sync();
  await safety("Saved");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT reveal(phone) FROM nests"), ["007", "009"]);
});

test("two branches that meet a refill are reviewed one at a time, and the refill is undone first", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'ford'), (2, 'mill')");
  const laptops = share(dir, "Ana", "Ben");
  commit(dir, "CREATE TABLE list AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT id + 10, name FROM list; DROP TABLE list", "Renumber");
  run(dir, "sync");
  for (const [n, laptop] of laptops.entries()) {
    commit(laptop, `UPDATE sites SET name = 'old ' || name WHERE id = ${n + 1}`);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page, press, see, confirm, safety, shot } = await open(dir, "#/review");
  const keepAnas = () => page.getByRole("region", { name: "In review" }).filter({ hasText: "Ana" }).getByRole("button").click();
  await keepAnas();
  await press("Review one branch by itself first…");
  await confirm("Abort, and review it");
  await see("Merging origin/review/ana");
  await keepAnas();
  await see("type these changes again");
  await shot("refill");
  await press("Undo the earlier change first…");
  await confirm("Abort, and undo");
  await see("That is undone on this laptop");
  await press("Review all 2");
  await see("It is merged on this laptop");
  await press("Sync", page.locator(".topbar"));
  await safety("Saved");
  assert.deepEqual(query(dir, "SELECT * FROM sites"), ["1,old ford", "2,old mill"]);
});

test("a child in doubt is left by an answer to many, unless that names its table", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", `${survey}, ('S2', 'A')`);
  const scripts = ["DELETE FROM sites WHERE code = 'A'", "DELETE FROM samples", "UPDATE sites SET name = 'new weir' WHERE code = 'A'"];
  for (const [n, laptop] of share(dir, "Ana", "Cy", "Ben").entries()) {
    commit(laptop, scripts[n]);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page, press, see, confirm, shot } = await open(dir, "#/review");
  await press("Keep this", page.getByRole("region", { name: "In review" }));
  await see("or on purpose", page.locator(".clash").nth(1));
  await shot("in-doubt");
  await press("Settle all 2…");
  await page.getByLabel("For each of them").selectOption("theirs");
  await see("may have been deleted on purpose");
  await page.getByLabel("Which clashes").selectOption("samples");
  await see("This settles 2 clashes");
  await confirm("Settle them");
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT label FROM samples"), ["S1", "S2"]);
});

test("a commit is undone in some of its tables", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ines", survey);
  commit(dir, "UPDATE sites SET name = 'ford' WHERE code = 'B'; DELETE FROM samples");
  const { page, press, confirm } = await open(dir, "#/history");
  await press("Undo…");
  await page.getByText("Undo it in some tables only").click();
  await page.getByRole("checkbox", { name: "sites" }).uncheck();
  await confirm("Undo it");
  assert.deepEqual(query(dir, "SELECT label, (SELECT name FROM sites WHERE code = 'B') FROM samples"), ["S1,ford"]);
});

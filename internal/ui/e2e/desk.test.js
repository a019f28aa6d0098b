// The curator's desk.
import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, code TEXT UNIQUE, name TEXT); INSERT INTO sites VALUES (1, 'W', 'Weir'), (2, 'F', 'Ford'), (3, 'M', 'Mill');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, low INTEGER, high INTEGER, CHECK (low < high)); INSERT INTO visits VALUES (1, 1, 1, 9), (2, 1, 1, 9);
  CREATE TABLE counts (visit INTEGER REFERENCES visits, species TEXT, n INTEGER, PRIMARY KEY (visit, species))`;

/**
 * Opens the desk on Ben's work, which clashes with what Ana has shared.
 * @param {import("node:test").TestContext} t
 * @param {string} shared
 * @param {string} inReview
 */
async function desk(t, shared, inReview) {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", survey);
  const [ben] = share(dir, "Ben");
  commit(dir, shared);
  run(dir, "sync");
  commit(ben, inReview);
  run(ben, "sync");
  run(dir, "review");
  const laptop = await open(dir, "#/review");
  await laptop.see("to settle", laptop.page.locator("h1"));
  /** @param {string} name */
  const side = (name, card = 0) => laptop.page.locator(".clash").nth(card).getByRole("region", { name });
  return { ...laptop, dir, ben, open, side };
}

test("a foreign key's card says which rows go, and asks before they do", async (t) => {
  const { dir, side, see, press, confirm, type, shot, page } = await desk(t, "DELETE FROM sites WHERE id = 2",
    "INSERT INTO visits VALUES (3, 2, 1, 9); INSERT INTO counts VALUES (3, 'mayfly', 4), (3, 'midge', 5)");
  await see("No such row", side("Shared"));
  await see("Deletes 1 row of visits: id 3", side("Shared"));
  await see("Deletes 2 rows of counts: visit 3, species mayfly; visit 3, species midge", side("Shared"));
  await see("Brings in 1 row of sites: id 2", side("In review"));
  await shot("desk-foreign-key");
  await press("Keep this, and delete 3 rows", side("Shared"));
  await see("midge", page.locator("dialog"));
  await shot("desk-delete");
  await type("{Enter}"); // the focus is on Cancel
  await page.locator("dialog").waitFor({ state: "detached" });
  assert.deepEqual(query(dir, "SELECT count(*) FROM counts"), ["2"]);
  await press("Keep this, and delete 3 rows", side("Shared"));
  await confirm("Delete 3 rows");
  assert.deepEqual(query(dir, "SELECT count(*) FROM counts"), ["0"]);
});

test("a row that only gets another key is not said to be deleted", async (t) => {
  const renumber = (/** @type {number} */ id) => `UPDATE sites SET id = ${id} WHERE id = 2`;
  const { dir, side, see, press } = await desk(t, renumber(5), renumber(6));
  await press("Keep this", side("In review"));
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT id FROM sites WHERE id > 4"), ["6"]);
});

test("a card says that keeping a row drops an index, and asks before it does", async (t) => {
  const { dir, side, see, press, confirm } = await desk(t, "CREATE UNIQUE INDEX names ON sites (name)", "INSERT INTO sites VALUES (4, 'W2', 'Weir')");
  const indexes = () => query(dir, "SELECT count(*) FROM sqlite_schema WHERE name = 'names'");
  await see("Changes the design of sites: dropped unique index named names", side("In review", 1));
  await press("Keep this", side("In review", 1));
  await see("This is all that would change");
  assert.deepEqual(indexes(), ["1"]);
  await confirm("Settle it");
  await see("Everything is settled");
  assert.deepEqual(indexes(), ["0"]);
});

test("a UNIQUE card says that shared rows would go, even if it is pressed before it knows", async (t) => {
  const { dir, side, see, page, hold, press, shot } = await desk(t, "INSERT INTO sites VALUES (4, 'B', 'Bridge'); INSERT INTO visits VALUES (3, 4, 1, 9)",
    "INSERT INTO sites VALUES (5, 'B', 'Bend')");
  await see("Deletes 1 row of visits: id 3", side("In review"));
  await shot("desk-unique");
  const release = await hold("settle");
  await page.reload();
  await press("Keep this", side("In review"));
  release();
  await see("Bridge", page.locator("dialog"));
  assert.deepEqual(query(dir, "SELECT count(*) FROM sites WHERE id = 4"), ["1"]);
});

test("another value that has no parent is refused, and a list is offered", async (t) => {
  for (const [shared, inReview] of [
    ["DELETE FROM sites WHERE id = 2", "UPDATE visits SET site = 2 WHERE id = 1"],
    ["INSERT INTO sites VALUES (4, 'B', 'Bend'); UPDATE visits SET site = 4 WHERE id = 1", "UPDATE visits SET site = 2 WHERE id = 1"],
  ]) {
    await t.test(shared, async (t) => {
      const { dir, see, press, type, page, shot } = await desk(t, shared, inReview);
      await press("Use another value…");
      await type("99{Enter}");
      await see("refers to a row that is not there", page.getByRole("alert"));
      await page.getByRole("option", { name: "Weir" }).waitFor();
      await type("{Control+a}mil");
      await page.getByRole("option", { name: "Mill" }).waitFor();
      await shot("desk-value");
      await type("{ArrowDown}{Enter}");
      await press("Use this value");
      await see("Everything is settled");
      assert.deepEqual(query(dir, "SELECT site FROM visits WHERE id = 1"), ["3"]);
    });
  }
});

test("another value that is taken is refused", async (t) => {
  for (const [shared, inReview] of [
    ["UPDATE sites SET code = 'X' WHERE id = 1", "UPDATE sites SET code = 'X' WHERE id = 2"],
    ["UPDATE sites SET code = 'X' WHERE id = 1", "UPDATE sites SET code = 'Y' WHERE id = 1"],
  ]) {
    await t.test(inReview, async (t) => {
      const { dir, see, type, page } = await desk(t, shared, inReview);
      await page.getByRole("button", { name: /another value…$/ }).first().click();
      await type("M{Enter}");
      await see("has that value already", page.getByRole("alert"));
      await type("{Backspace}Z{Enter}");
      await see("Everything is settled");
      assert.deepEqual(query(dir, "SELECT code FROM sites WHERE id IN (1, 3)"), ["Z", "M"]);
    });
  }
});

test("two rows that were taken for one can both be kept", async (t) => {
  const { dir, see, press, page, shot } = await desk(t, "UPDATE visits SET id = 11 WHERE id = 1; DELETE FROM visits WHERE id = 2",
    "UPDATE visits SET id = 21 WHERE id = 1; UPDATE visits SET low = 2 WHERE id = 2");
  const both = page.getByRole("button", { name: "keep both" });
  await both.waitFor();
  await see("Brings in 1 row of visits: id 2", page.locator(".clash").nth(1).getByRole("region", { name: "In review" }));
  await shot("desk-both");
  assert.equal(await both.count(), 1, "a deleted row and its edit are one row");
  await press("They are two rows: keep both");
  await see("1 clash to settle", page.locator("h1"));
  assert.deepEqual(query(dir, "SELECT id FROM visits"), ["11", "21"]);
});

test("settling in bulk does what the command line does, where a CHECK reads two columns", async (t) => {
  const { dir, see, press, type, confirm } = await desk(t, "UPDATE visits SET low = 2, high = 4", "UPDATE visits SET low = 6");
  const copy = `${dir}-copy`;
  cpSync(dir, copy, { recursive: true });
  run(copy, "resolve", "--theirs");
  await press("Settle all 2…");
  await type("{ArrowDown}{ArrowDown}{ArrowDown}");
  await see("and leaves 0");
  await confirm("Settle them");
  assert.deepEqual(query(dir, "SELECT low, high FROM visits"), ["6,9", "6,9"]);
  assert.deepEqual(query(dir, "SELECT * FROM visits"), query(copy, "SELECT * FROM visits"));
  assert.deepEqual(query(dir, "SELECT count(*) FROM trail_conflicts"), ["0"]);
});

test("a rule shows the values that it would give, and editing it withdraws Save", async (t) => {
  const { dir, see, press, type, page, shot } = await desk(t, "UPDATE visits SET high = 20", "UPDATE visits SET high = 15 + 10 * (id - 1)");
  await page.getByText("Settle with SQL").click();
  await page.getByLabel("SQL").click();
  await type("{Control+a}UPDATE trail_conflicts SET value = max(ours, theirs){Control+Enter}");
  await see("Of 2 clashes, it leaves 0");
  await see("25", page.locator("details ins"));
  await shot("desk-rule");
  await type(`${"{ArrowLeft}".repeat(14)}{Backspace}{Backspace}in`);
  assert.equal(await page.getByRole("button", { name: /^Save/ }).count(), 0);
  await type("{Control+Enter}");
  await press("Save the change");
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT high FROM visits"), ["15", "20"]);
});

test("two rows that were added under one key make one card, and both can be kept, each with its own children", async (t) => {
  const { dir, side, see, press, type, page, shot } = await desk(t,
    "INSERT INTO sites VALUES (4, 'B', 'Bridge'); INSERT INTO visits VALUES (3, 4, 1, 2)", "INSERT INTO sites VALUES (4, 'D', 'Dam'); INSERT INTO visits VALUES (4, 4, 3, 4)");
  await see("Two people each added a row with this key");
  await see("Dam", side("In review").first());
  assert.equal(await page.locator(".clash:visible").count(), 1);
  await shot("desk-twice");
  await press("They are two rows: keep both…");
  await type("{Enter}");
  await see("There is a row with that key already");
  await type("{Control+a}5{Enter}");
  await see("This is all that would change");
  await shot("desk-twice-both");
  await press("Keep both rows");
  await see("Everything is settled");
  const all = "SELECT sites.id, name, visits.id FROM sites JOIN visits ON site = sites.id WHERE sites.id > 3 ORDER BY 1";
  assert.deepEqual(query(dir, all), ["4,Bridge,3", "5,Dam,4"]);

  await press("Take back the last decision");
  await page.getByText("They are one row: decide cell by cell").click();
  assert.equal(await page.getByRole("region", { name: "Before" }).getByRole("button").count(), 0);
  await press("Settle all 2…");
  await page.getByLabel("For each of them").selectOption("base");
  await see(/^The clash in sites, id = 4.*both sides added the row/);
  await press("Settle them");
  await see("look at the preview first");
  assert.deepEqual(query(dir, "SELECT id, code, name FROM sites WHERE id > 3"), ["4,B,Bridge"]);
});

test("rows that traded keys make one card, which shows them all and takes one answer", async (t) => {
  const { dir, side, see, press, page, shot } = await desk(t,
    "UPDATE sites SET id = 9 WHERE id = 2; UPDATE sites SET id = 2 WHERE id = 3; UPDATE sites SET id = 3 WHERE id = 9", "UPDATE sites SET name = 'Old ford' WHERE id = 2");
  await see("they take one answer");
  await see("id 3, code F, name Ford", side("Shared"));
  await see("id 2, code F, name Old ford", side("In review"));
  assert.equal(await page.locator(".clash").count(), 1);
  assert.equal(await page.getByRole("button", { name: "Keep what both did" }).count(), 0);
  await shot("desk-tangle");
  await press("Keep this", side("In review"));
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT id, name FROM sites WHERE id > 1"), ["2,Old ford", "3,Mill"]);
});

test("a tangle whose sides changed different rows can keep what both did", async (t) => {
  const { dir, side, see, press, shot } = await desk(t, "UPDATE sites SET id = 7 WHERE id = 2",
    "INSERT INTO visits VALUES (3, 2, 1, 9); INSERT INTO counts VALUES (3, 'mayfly', 4)");
  await see("id 7, code F, name Ford", side("Shared"));
  await see("id 3, site 2", side("In review"));
  await see("Keep what both did");
  await shot("desk-tangle-both");
  await press("Keep what both did");
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT site, species FROM visits JOIN counts ON visit = id"), ["7,mayfly"]);
});

test("keeping a side of keys that both sides added says how many rows that drops", async (t) => {
  const sites = (/** @type {string} */ name) => `INSERT INTO sites VALUES (4, '${name}4', '${name}'), (5, '${name}5', '${name}'), (6, '${name}6', '${name}')`;
  const { dir, page, see, press, confirm } = await desk(t, sites("Bridge"), sites("Dam"));
  await press("Settle all 6…");
  await page.getByLabel("For each of them").selectOption("ours");
  await see("This drops 3 rows", page.locator("dialog"));
  await confirm("Settle them");
  assert.deepEqual(query(dir, "SELECT DISTINCT name FROM sites WHERE id > 3"), ["Bridge"]);
});

test("Abort lists what the curator has typed meanwhile", async (t) => {
  const { dir, page, see, go, press, confirm, edit, shot } = await desk(t, "UPDATE visits SET high = 20", "UPDATE visits SET high = 15");
  await go("sites");
  await page.getByRole("grid", { name: "sites" }).waitFor();
  await edit(2, 2, "Old mill");
  await go("Review");
  await press("Abort");
  await see("Old mill", page.locator("dialog ins"));
  await shot("abort");
  await confirm("Abort");
  assert.deepEqual(query(dir, "SELECT name FROM sites WHERE id = 3"), ["Mill"]);
});

test("Abort lists what was typed, though the status that tells of it is late", async (t) => {
  const { page, see, go, press, edit, hold } = await desk(t, "UPDATE visits SET high = 20", "UPDATE visits SET high = 15");
  await go("sites");
  await page.getByRole("grid", { name: "sites" }).waitFor();
  const release = await hold("status");
  await edit(2, 2, "Old mill");
  await go("Review");
  await press("Abort");
  release();
  await see("Old mill", page.locator("dialog ins"));
});

test("a card names the parent that was deleted", async (t) => {
  const { dir, side, see, press, page } = await desk(t, "DELETE FROM sites WHERE id = 2", "INSERT INTO visits VALUES (3, 2, 1, 2)");
  await see("Brings in 1 row of sites: id 2 (Ford)", side("In review"));
  await press("Keep this", side("In review"));
  await see("Everything is settled", page.locator(".placeholder"));
  assert.deepEqual(query(dir, "SELECT name FROM visits JOIN sites ON sites.id = site WHERE visits.id = 3"), ["Ford"]);
});

test("two rows that were given one unique value make one card, and one piece of news", async (t) => {
  const { dir, ben, open, side, see, press, type, page, shot } = await desk(t, "UPDATE sites SET code = 'X' WHERE id = 1", "UPDATE sites SET code = 'X' WHERE id = 2");
  await see("Ford (id 2)", side("In review"));
  assert.equal(await page.locator(".clash").count(), 1);
  await shot("desk-unique");
  await press("Give Ford (id 2) another value…");
  await type("Y{Enter}");
  await see("Everything is settled", page.locator(".placeholder"));
  assert.deepEqual(query(dir, "SELECT code FROM sites"), ["X", "Y", "M"]);
  await press("Take back the last decision");
  await press("Keep this", side("Shared"));
  await see("Everything is settled", page.locator(".placeholder"));
  assert.deepEqual(query(dir, "SELECT code FROM sites"), ["X", "F", "M"]);
  run(dir, "sync", "-m", "The weir is X");
  const his = await open(ben, "#/decisions?mine=yes");
  await his.press("Sync");
  await his.see("Ford", his.page.locator(".clash"));
  await his.shot("desk-unique-news");
  await his.see("settled 1 clash", his.page.getByRole("status", { name: "News of your work" }));
  assert.equal(await his.page.locator(".clash").count(), 1);
});

test("two visits that are both kept each keep their count, and the second author is told his new key", async (t) => {
  const visit = (/** @type {number} */ n) => `INSERT INTO visits VALUES (10, 1, ${n}, 99); INSERT INTO counts VALUES (10, 'mayfly', ${n})`;
  const { dir, ben, open, page, see, press, type } = await desk(t, visit(3), visit(4));
  await press("They are two rows: keep both…", page.locator(".clash").filter({ has: page.locator("h2", { hasText: "visits" }) }));
  await type("{Control+a}11{Enter}");
  await press("Keep both rows");
  await see("Everything is settled", page.locator(".placeholder"));
  run(dir, "sync", "-m", "Two visits");
  const his = await open(ben, "#/decisions?mine=yes");
  await his.press("Sync");
  const card = his.page.locator(".clash").filter({ has: his.page.locator("h2", { hasText: "visits" }) });
  await card.first().waitFor();
  await his.shot("kept-both");
  await his.see(/kept both rows.*id 11/, card);
  assert.doesNotMatch(await his.page.locator("main").innerText(), /yours was/);
  assert.deepEqual(query(ben, "SELECT id, low, n FROM visits JOIN counts ON visit = id ORDER BY id"), ["10,3,3", "11,4,4"]);
});

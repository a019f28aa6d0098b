// Working through many clashes: knowing each row, finding some, and taking a decision back.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const survey = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, depth REAL); INSERT INTO sites VALUES (1, 'Weir', 1), (2, 'Ford', 2), (3, 'Mill', 3);
  CREATE TABLE tally (site INTEGER REFERENCES sites, species TEXT, n INTEGER); INSERT INTO tally VALUES (1, 'mayfly', 1), (1, 'midge', 2), (2, 'mayfly', 3)`;

/**
 * Opens the desk on Ben's and Cleo's work, which clash with what Ana has shared.
 * @param {import("node:test").TestContext} t
 * @param {string[]} scripts Ana's, Ben's and Cleo's
 */
async function desk(t, ...scripts) {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", survey);
  for (const [n, laptop] of [dir, ...share(dir, "Ben", "Cleo")].slice(0, scripts.length).entries()) {
    commit(laptop, scripts[n]);
    run(laptop, "sync");
  }
  run(dir, "review");
  const laptop = await open(dir, "#/review");
  await laptop.see("to settle", laptop.page.locator("h1"));
  /** @param {number} n */
  const left = (n) => laptop.page.waitForFunction((n) => document.querySelectorAll(".clash").length === n, n);
  return { ...laptop, dir, left, cards: laptop.page.locator(".clash") };
}

test("cards name rows without a key, are found by their words, and keep their filters and rule", async (t) => {
  const { page, cards, see, left, shot, press, confirm, dir } = await desk(t, "UPDATE tally SET n = n + 10", "UPDATE tally SET n = n + 20");
  await see("site 1, species midge", cards.nth(1));
  await see("Weir", cards.nth(1));
  await page.getByText("Settle with SQL").click();
  await page.getByLabel("SQL").fill("-- mine");
  assert.ok(((await page.getByLabel("SQL").boundingBox())?.y ?? 0) < ((await cards.first().boundingBox())?.y ?? 0));
  await page.getByLabel("Filter by author").selectOption({ label: "Ana (3)" });
  await page.getByLabel("Search the clashes").fill("weir both changed");
  await left(2);
  await shot("desk-filtered");
  await cards.nth(1).getByRole("link").click();
  await see("1 row", page.locator(".paging"));
  await page.goBack();
  await left(2);
  assert.equal(await page.getByLabel("SQL").inputValue(), "-- mine");
  assert.equal(await page.getByLabel("Filter by author").inputValue(), "=Ana");
  await press("Settle these 2…");
  await page.getByLabel("For each of them").selectOption("theirs");
  await see("leaves 1");
  await confirm("Settle them");
  assert.deepEqual(query(dir, "SELECT n FROM tally"), ["21", "22", "13"]);
});

test("decisions are made from the keyboard, and taken back one by one", async (t) => {
  const { page, cards, type, left, press, dir, see } = await desk(t, "UPDATE tally SET n = n + 10", "UPDATE tally SET n = n + 20");
  await cards.first().getByRole("region", { name: "In review" }).getByRole("button").focus();
  for (const n of [2, 1, 0]) {
    await type("{Enter}");
    await left(n);
    await page.locator(n > 0 ? ".theirs button:focus" : ".toolbar .primary:focus").waitFor();
  }
  assert.deepEqual(query(dir, "SELECT n FROM tally"), ["21", "22", "23"]);
  for (const n of [1, 2]) {
    await press("Take back the last decision");
    await left(n);
  }
  assert.deepEqual(query(dir, "SELECT n FROM tally"), ["21", "12", "13"]);
  run(dir, "resolve", "--ours");
  await see("Everything is settled");
  run(dir, "sql", "UPDATE sites SET depth = 9 WHERE id = 3"); // which taking back would lose
  await page.getByRole("button", { name: "Take back" }).waitFor({ state: "detached" });
  run(dir, "commit", "-m", "Settle");
  assert.deepEqual(query(dir, "SELECT take, count(*) FROM trail_resolutions GROUP BY 1"), ["ours,2", "theirs,1"]);
});

test("a card that comes back says why, and doesn't call its value shared", async (t) => {
  const { cards, left, press, see, shot } = await desk(t, ...[11, 12, 13].map((n) => `UPDATE sites SET depth = ${n} WHERE id = 1`));
  await press("Keep this", cards.getByRole("region", { name: "In review" }).filter({ hasText: "Ben" }));
  await left(1);
  await see("More than two people changed this");
  await see("12", cards.getByRole("region", { name: "As decided so far" }));
  await shot("desk-again");
  assert.equal(await cards.getByRole("region", { name: "Shared" }).count(), 0);
});

test("the card of later work doesn't call the value of earlier work shared", async (t) => {
  const { cards, see } = await desk(t, "UPDATE sites SET depth = 11 WHERE id = 1", "UPDATE sites SET depth = 12 WHERE id = 1", "UPDATE sites SET depth = 13 WHERE id = 1");
  await see("11", cards.filter({ hasText: "Ben" }).getByRole("region", { name: "Shared" }));
  await see("11", cards.filter({ hasText: "Cleo" }).getByRole("region", { name: "As merged so far" }));
});

test("two edits of different cells of a deleted row can both be kept", async (t) => {
  const { page, cards, press, see, dir } = await desk(t, "DELETE FROM sites WHERE id = 3", "UPDATE sites SET name = 'Old mill' WHERE id = 3", "UPDATE sites SET depth = 4 WHERE id = 3");
  for (const name of ["Ben", "Cleo"]) {
    const side = cards.getByRole("region", { name: "In review" }).filter({ hasText: name });
    if (await side.count() === 0) continue;
    const before = await page.locator("h1").textContent();
    await press("Keep this", side);
    await page.locator("h1").filter({ hasNotText: before ?? "" }).waitFor();
  }
  await see("Everything is settled");
  assert.deepEqual(query(dir, "SELECT * FROM sites WHERE id = 3"), ["3,Old mill,4.0"]);
});

test("a filter that picks some cells of a row offers no answer for the whole row", async (t) => {
  const { page, cards, see, left } = await desk(t, "INSERT INTO sites VALUES (4, 'Pool', 1)", "INSERT INTO sites VALUES (4, 'Bend', 2)");
  await see("Keep only this row");
  await page.getByLabel("Filter by column").selectOption({ label: "depth (1)" });
  await left(1);
  assert.equal(await cards.getByRole("button", { name: "Keep only this row" }).count(), 0);
});

test("a search for one letter finds the key that is that letter", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE plots (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO plots VALUES ('A', 1), ('B', 1), ('C', 1)");
  for (const [n, laptop] of [dir, ...share(dir, "Ben")].entries()) {
    commit(laptop, `UPDATE plots SET n = ${n + 2}`);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page, see } = await open(dir, "#/review");
  await see("3 clashes to settle");
  await page.getByLabel("Search the clashes").fill("plot B");
  await page.waitForFunction(() => document.querySelectorAll(".clash").length === 1);
  await see("plot B", page.locator(".clash"));
});

test("the example rule leaves a count that one side has cleared", async (t) => {
  const rename = "ALTER TABLE tally RENAME COLUMN n TO individuals";
  const { database, share, open } = await rig(t);
  const dir = database("Ana", `${survey}; ${rename}`);
  for (const [n, laptop] of [dir, ...share(dir, "Ben")].entries()) {
    commit(laptop, `UPDATE tally SET individuals = ${["20", "nullif(individuals, 1) + 30"][n]}`);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page, press, see } = await open(dir, "#/review");
  await page.getByText("Settle with SQL").click();
  await press("Run");
  await press("Save the change");
  await see("1 clash to settle");
  assert.deepEqual(query(dir, "SELECT individuals FROM tally ORDER BY 1"), ["20", "32", "33"]);
});

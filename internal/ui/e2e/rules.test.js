// Rules, and the work that they hold.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const survey = `CREATE TABLE species (code TEXT PRIMARY KEY); INSERT INTO species VALUES ('ant'), ('bee');
  CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES (1, 4), (2, 5), (3, 6)`;

test("a curator sets the rules, rejects a mistake and accepts a change that was meant", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", survey);
  run(dir, "config", "user.email", "ines@example.org");
  const [anaDir, benDir] = share(dir, "Ana", "Ben");

  const ines = await open(dir, "#/review");
  await ines.see("No curator is named");
  await ines.press("Change the rules…");
  await ines.page.getByLabel("Curators").fill("ines@example.org");
  await ines.page.getByLabel("Most rows").fill("2");
  await ines.page.getByLabel("Locked tables").fill("spices");
  await ines.press("Save");
  await ines.see(/no such table: spices/i, ines.page.locator("dialog"));
  assert.equal(run(dir, "rule", "curators").trim(), "");
  await ines.page.getByLabel("Locked tables").fill("species");
  await ines.shot("rules-form");
  await ines.confirm("Save");
  await ines.see("Curators: ines@example.org. Locked: species. A sync may delete or overwrite 2 rows of a table.");
  run(dir, "sync", "-m", "Rules");

  commit(benDir, "INSERT INTO species VALUES ('owl')");
  run(benDir, "sync");
  run(anaDir, "sync");
  run(anaDir, "sql", "DELETE FROM counts");
  const ana = await open(anaDir, "#/review");
  await ana.see("Only they can review it");
  assert.equal(await ana.page.getByRole("button", { name: /Accept|Reject/ }).count(), 0);
  await ana.press("Sync");
  await ana.page.getByLabel("What did you do?").fill("Tidy");
  await ana.confirm("Commit and sync");
  await ana.see("It deletes or overwrites 3 rows of counts, and the rules allow 2.", ana.page.locator("dialog"));
  await ana.shot("rules-warning");
  await ana.confirm("Sync anyway");
  await ana.page.locator("article.waiting", { hasText: "Ana" }).waitFor();

  await ines.press("Check the host");
  /** @param {string} name */
  const card = (name) => ines.page.locator("article.waiting", { hasText: name });
  await ines.see("It deletes or overwrites 3 rows of counts", card("Ana"));
  await ines.see("3 deleted", card("Ana"));
  await ines.see("It changes species, which is locked.", card("Ben"));
  await ines.shot("rules-desk");
  await ines.press("Reject all…", card("Ana"));
  await ines.page.getByLabel("Why?").fill("Those <b>counts</b> are real");
  await ines.confirm("Reject");
  await card("Ana").waitFor({ state: "detached" });
  await ines.press("Accept all…", card("Ben"));
  await ines.confirm("Accept");
  await ines.press("Sync to finish");
  await ines.see("Nothing waits for review");

  await ana.press("Sync");
  await ana.page.getByRole("link", { name: "See what was decided" }).click();
  await ana.see("Ines turned down your work: Those <b>counts</b> are real");
  await ana.shot("rules-rejected");
  assert.deepEqual(query(anaDir, "SELECT count(*) FROM counts UNION ALL SELECT count(*) FROM species"), ["3", "3"]);
});

test("under hold backlog a clash holds all of a sync, and its owner can settle it", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", survey);
  const [anaDir] = share(dir, "Ana");
  const ines = await open(dir, "#/review");
  await ines.press("Change the rules…");
  await ines.page.getByLabel("What a clash holds back").selectOption("backlog");
  await ines.confirm("Save");
  await ines.see("A clash holds back all of its sync");
  commit(dir, "UPDATE counts SET n = 40 WHERE id = 1; UPDATE counts SET n = 60 WHERE id = 3");
  run(dir, "sync");

  commit(anaDir, "UPDATE counts SET n = 41 WHERE id = 1; INSERT INTO counts VALUES (4, 7)");
  const { page, press, safety, see, shot, confirm } = await open(anaDir, "#/table?name=counts");
  await press("Sync");
  await safety("Saved for review");
  await page.locator("tr.held").nth(1).waitFor();
  await shot("backlog");
  assert.doesNotMatch(await page.locator("body").innerText(), /is up to date/);
  assert.deepEqual(query(anaDir, "SELECT n FROM counts"), ["41", "5", "6", "7"]);
  run(dir, "sync");
  assert.deepEqual(query(dir, "SELECT n FROM counts"), ["40", "5", "60"]);

  await page.locator(".safety").getByRole("link", { name: "2 rows" }).click();
  await press("Settle it yourself");
  await press("Keep this", page.getByRole("region").filter({ has: page.getByText("41", { exact: true }) }));
  await see("Everything is settled");
  await press("Finish and sync");
  await confirm("Commit and sync");
  await safety("Saved");
  run(dir, "sync");
  for (const laptop of [dir, anaDir]) assert.deepEqual(query(laptop, "SELECT n FROM counts"), ["41", "5", "60", "7"]);
});

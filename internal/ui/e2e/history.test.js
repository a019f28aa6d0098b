// Finding a commit, and the ways of undoing one.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const notes = "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b')";

/** @param {string} dir */
const head = (dir) => JSON.parse(run(dir, "status", "--json")).head;

test("commits that haven't left the laptop are taken back, and no others", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", notes);
  const [ben] = share(dir, "Ben");
  commit(dir, "UPDATE t SET note = 'ring 555 0100' WHERE id = 1", "First");
  commit(dir, "UPDATE t SET note = 'dry' WHERE id = 2", "Second");
  const { page, press, confirm, see, go, edit, safety, type, shot } = await open(dir, "#/history");
  await page.getByRole("button", { name: /^First/ }).click();
  await press("Take back this and 1 later commit");
  await shot("take-back");
  await confirm("Take them back");
  await see("ring 555 0100", page.locator("ins"));
  await page.locator(".tables a").click();
  await edit(0, 1, "wet");
  await press("Sync");
  await type("Notes");
  await confirm("Commit and sync");
  await safety("Saved");
  run(ben, "sync");
  assert.deepEqual(query(ben, "SELECT message FROM trail_log LIMIT 2"), ["Notes", "Start"]);
  assert.deepEqual(query(ben, "SELECT note FROM t"), ["wet", "dry"]);
  await go("History");
  await page.getByRole("button", { name: "Undo…" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Take back" }).count(), 0);
});

test("a link finds an old commit in the list, even inside a large merge", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", notes);
  run(dir, "branch", "side");
  run(dir, "switch", "side");
  let sought = "";
  for (let n = 0; n < 8; n++) {
    commit(dir, `INSERT INTO t VALUES (${10 + n}, 'side')`, `Side ${n}`);
    if (n === 2) sought = head(dir);
  }
  run(dir, "switch", "main");
  commit(dir, "DELETE FROM t WHERE id = 2");
  run(dir, "merge", "side");
  for (let n = 0; n < 70; n++) commit(dir, `UPDATE t SET note = ${n} WHERE id = 1`, `Later ${n}`);
  const { page, see } = await open(dir, `#/history?commit=${sought}`);
  const current = page.locator('.commits [aria-current="true"]');
  await see("Side 2", current);
  assert.ok(((await current.boundingBox())?.y ?? Infinity) < 750);
  await page.getByRole("link", { name: "Go to the newest commits" }).click();
  await see("Later 69", current);
});

test("commits are found by their author, table and day, and an unshared tag is mentioned", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", `${notes}; CREATE TABLE u (n INTEGER)`);
  const [ben] = share(dir, "Ben");
  commit(ben, "INSERT INTO u VALUES (1)", "Ben's u");
  commit(ben, "DELETE FROM t WHERE id = 1", "Ben's t");
  run(ben, "sync");
  commit(dir, "INSERT INTO u VALUES (2)", "Ana's u");
  run(dir, "sync");
  const { page, see, shot } = await open(dir, "#/history");
  /** @param {string[]} subjects */
  const lists = (...subjects) => page.waitForFunction((want) => String([...document.querySelectorAll(".commits .subject")].map((e) => e.textContent).sort()) === want, String(subjects));
  await page.getByLabel("Hide the commits that syncs make").check();
  await lists("Ana's u", "Ben's t", "Ben's u", "Create the database", "Start");
  await page.getByLabel("Who").fill("ben");
  await lists("Ben's t", "Ben's u");
  await page.getByLabel("Table", { exact: true }).selectOption("u");
  await lists("Ben's u");
  await page.getByRole("button", { name: /^Ben's u/ }).click();
  await page.reload();
  await lists("Ben's u");
  await see("1 added");
  await shot("history-filtered");
  await page.getByLabel("Until").fill("last week");
  await see("last week", page.getByRole("alert"));
  await page.getByLabel("Until").fill("2001-01-01");
  await see("No commits match");
  run(dir, "tag", "spring");
  await see("The tag spring is only on this laptop");
});

test("another branch's commit can't be undone, and Discard opens on Cancel", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", notes);
  commit(dir, "UPDATE t SET note = 'c'", "Both");
  run(dir, "branch", "side");
  run(dir, "switch", "side");
  commit(dir, "DELETE FROM t", "Elsewhere");
  run(dir, "switch", "main");
  run(dir, "sql", "UPDATE t SET note = 'kept'");
  const { page, see, go, press, type } = await open(dir, "#/history?from=side");
  await page.getByRole("button", { name: /^Both/ }).click();
  await page.getByRole("button", { name: "Undo…" }).waitFor();
  await Promise.all([page.waitForResponse("**/api/ways-back"), page.getByRole("button", { name: /^Elsewhere/ }).click()]);
  await see("2 deleted");
  assert.equal(await page.getByRole("button", { name: "Undo…" }).count(), 0);
  await go("Changes");
  await press("Discard all");
  await type("{Enter}");
  await page.locator("dialog").waitFor({ state: "detached" });
  assert.deepEqual(query(dir, "SELECT DISTINCT note FROM t"), ["kept"]);
});

test("a date is taken as the list shows it", async (t) => {
  const { database, open } = await rig(t);
  const { page } = await open(database("Ana", "CREATE TABLE t (n INTEGER)"), "#/history");
  const start = page.getByRole("button", { name: /^Start/ });
  const shown = /\d+ \w+ \d{4}, \d\d:\d\d/.exec(await start.innerText())?.[0] ?? assert.fail("no date is shown");
  await page.getByLabel("Until").fill("8 Jan 2001");
  await start.waitFor({ state: "detached" });
  assert.equal(await page.locator("main .problem:visible").count(), 0);
  await page.getByLabel("Until").fill(shown);
  await start.waitFor();
});

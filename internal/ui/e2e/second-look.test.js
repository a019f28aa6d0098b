// A dialog that is refused says what to look at, and can then be confirmed.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { numbered, query, rig, run } from "./rig.js";

test("Discard lists the changes again if they have grown, and then discards them", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", `${numbered(2)}; CREATE TABLE notes (id INTEGER PRIMARY KEY)`);
  run(dir, "sql", "UPDATE t SET a = 1");
  const { page, press, see, confirm } = await open(dir, "#/changes");
  await press("Discard all");
  run(dir, "sql", "INSERT INTO notes VALUES (7)");
  const dialog = page.locator("dialog[open]");
  await press("Discard", dialog);
  await see("nothing was discarded", dialog);
  await see("notes", dialog);
  assert.deepEqual(query(dir, "SELECT id FROM notes"), ["7"]);
  await confirm("Discard");
  assert.deepEqual(query(dir, "SELECT count(a) + (SELECT count(*) FROM notes) FROM t"), ["0"]);
});

test("a stick's folder is made only after a question", async (t) => {
  const { root, database, share, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  share(dir);
  const typo = join(root, "stcik");
  const { page, press, see, confirm } = await open(dir);
  await press("Sticks and crew");
  await press("Add a stick or a crew's server…");
  await page.getByLabel("Shared address").fill(typo);
  await press("Add and sync");
  await see("There is no folder");
  assert.equal(existsSync(typo), false);
  assert.doesNotMatch(run(dir, "remote"), /stcik/);
  await confirm("Add and sync");
  assert.match(run(dir, "remote"), /stcik/);
});

test("discarding a parent alone advises what the page can do", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE q (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p)");
  run(dir, "sql", "INSERT INTO p VALUES (1); INSERT INTO q VALUES (1, 1)");
  const { page, press, see } = await open(dir, "#/changes");
  await page.getByRole("button", { name: "Discard", exact: true }).first().click();
  await press("Discard", page.locator("dialog[open]"));
  await see("or discard all");
});

// A crew shares its work through a stick, which the page never takes for the survey.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

const claimsTheSurvey = /on the host|Saved\b|is up to date/;

test("a crew's work goes onto a stick, and one laptop's sync takes it all home", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const office = database("Ines", numbered(2));
  const [anaDir, benDir] = share(office, "Ana", "Ben");
  const stick = folder("stick");
  commit(anaDir, "UPDATE t SET a = 1 WHERE id = 1");
  const ana = await open(anaDir);
  await ana.press("Sticks and crew");
  await ana.press("Add a stick or a crew's server…");
  await ana.page.getByLabel("Shared address").fill(stick);
  await ana.confirm("Add and sync");
  await ana.see("Your work is on stick, and not yet in the survey");
  await ana.safety("Not yet in the survey");
  await ana.shot("on-stick");
  assert.doesNotMatch(await ana.page.locator("body").innerText(), claimsTheSurvey);
  await ana.page.reload();
  await ana.safety("Not yet in the survey");
  await ana.press("Sticks and crew");
  await ana.see("A carrier");
  await ana.shot("places");

  run(benDir, "remote", "add", "stick", stick);
  const ben = await open(benDir);
  await ben.press("Sync with stick");
  await ben.see("1", ben.cell(0, 1));
  await ben.safety("Not yet in the survey");
  await ben.press("Sync");
  await ben.safety("Saved");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT a FROM t WHERE id = 1"), ["1"]);
});

test("a laptop that knows only a stick is told so, and settles a clash with its crew there", async (t) => {
  const { root, database, share, folder, open } = await rig(t);
  const ana = database("Ana", numbered(2));
  share(ana);
  run(ana, "remote", "add", "stick", folder("stick"));
  run(ana, "sync", "stick");
  run(root, "clone", folder("stick"), "Ben");
  const dir = folder("Ben");
  run(dir, "config", "user.name", "Ben");
  commit(ana, "UPDATE t SET a = 1 WHERE id = 1");
  run(ana, "sync", "stick");
  commit(dir, "UPDATE t SET a = 2 WHERE id = 1");
  const { page, press, see, safety, confirm, shot } = await open(dir);
  await press("Sync");
  await see("It clashes with your crew's", page.locator(".safety"));
  await shot("stick-clash");
  assert.doesNotMatch(await page.locator("body").innerText(), claimsTheSurvey);
  await press("Settle the clashes", page.locator(".safety"));
  await press("Keep this", page.getByRole("region", { name: "This laptop" }));
  await press("Finish and sync");
  await confirm("Commit and sync");
  await see("and not yet in the survey");
  await safety("Not yet in the survey");
  run(ana, "sync", "stick");
  assert.deepEqual(query(ana, "SELECT a FROM t WHERE id = 1"), ["2"]);
});

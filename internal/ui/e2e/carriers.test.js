// A crew shares its work through a stick, which the page never takes for the survey.
import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { test } from "node:test";
import { serveBucket } from "./bucket.js";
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

test("a crew's own server is added with its key, and is no more the survey than a stick is", async (t) => {
  const tools = await rig(t);
  const office = tools.database("Ines", numbered(2));
  const [dir] = tools.share(office, "Ana");
  const endpoint = await serveBucket(tools);
  commit(dir, "UPDATE t SET a = 1 WHERE id = 1");
  const { page, press, confirm, see, safety, go } = await tools.open(dir);
  await press("Sticks and crew");
  await press("Add a stick or a crew's server…");
  await page.getByLabel("What to call it").fill("camp");
  await page.getByLabel("Shared address").fill("s3://camp/rivers");
  await page.getByLabel("Bucket server").fill(endpoint);
  await page.getByText("If it needs a key").click();
  await page.getByLabel("Key ID").fill("camp");
  await page.getByLabel("Secret key").fill("a long secret");
  await confirm("Add and sync");
  await see("Your work is on camp, and not yet in the survey");
  for (const view of ["Changes", "History", "Review"]) {
    await go(view);
    await see(view, page.locator("h1"));
    assert.doesNotMatch(await page.locator("body").innerText(), claimsTheSurvey, view);
  }
  await press("Sync");
  await safety("Saved");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT a FROM t WHERE id = 1"), ["1"]);
});

test("a stick that is pulled out is named in what goes wrong, and can be replaced by an empty one", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  share(dir);
  const stick = folder("drive/stick");
  run(dir, "remote", "add", "stick", stick);
  run(dir, "sync", "stick");
  commit(dir, "UPDATE t SET a = 1 WHERE id = 1");
  rmSync(folder("drive"), { recursive: true });
  const { page, press, confirm, see, safety } = await open(dir);
  await press("Sync with stick");
  await see("Stick can't be reached, so this sync saved nothing there");
  await safety("Only on this laptop");

  await press("Sticks and crew");
  await press("Forget…");
  await confirm("Forget it");
  await press("Sticks and crew");
  await press("Add a stick or a crew's server…");
  await page.getByLabel("Shared address").fill(folder("drive/stick"));
  await confirm("Add and sync");
  await safety("Not yet in the survey");
});

test("a stick that has lost work is recovered under its own name", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  share(dir);
  const stick = folder("stick");
  run(dir, "remote", "add", "stick", stick);
  run(dir, "sync", "stick");
  cpSync(stick, folder("backup"), { recursive: true });
  commit(dir, "UPDATE t SET a = 1 WHERE id = 1");
  run(dir, "sync", "stick");
  rmSync(stick, { recursive: true });
  cpSync(folder("backup"), stick, { recursive: true });
  const { page, press, confirm, see, safety, shot } = await open(dir);
  await press("Sync with stick");
  await see("The sync failed");
  await shot("stick-lost");
  assert.doesNotMatch(await page.locator(".safety").innerText(), /host|Your work is on/);
  await press("Recover");
  await see("Recover stick?");
  assert.doesNotMatch(await page.locator("dialog").innerText(), /host/);
  await confirm("Recover and sync");
  await see("Your work is on stick");
  await safety("Not yet in the survey");
});

test("a survey with two places and no home asks which it is", async (t) => {
  const { database, folder, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  run(dir, "remote", "add", "origin", folder("office"));
  run(dir, "remote", "add", "stick", folder("stick"));
  const { page, press, confirm, see, safety, inGrid } = await open(dir);
  await inGrid(); // a grid that gets the keys later would make the question wait at the window's edge
  await press("Sync with stick");
  await page.getByRole("combobox", { name: "The survey's home" }).selectOption("origin");
  await confirm("Save");
  await see("The survey's home, origin, has never been reached");
  await safety("Only on this laptop");
  await press("Sync");
  await safety("Saved");
});

test("somebody whose own work is at home, and waits there, is told just that after a sync with a stick", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const office = database("Ines", numbered(2));
  const [ana, ben] = share(office, "Ana", "Ben");
  commit(office, "UPDATE t SET a = 1 WHERE id = 1");
  run(office, "sync");
  commit(ana, "UPDATE t SET a = 2 WHERE id = 1");
  run(ana, "sync");
  run(ben, "sync");
  for (const dir of [ana, ben]) run(dir, "remote", "add", "stick", folder("stick"));
  commit(ben, "UPDATE t SET b = 3 WHERE id = 2");
  run(ben, "sync", "stick");
  const { page, press, see, safety } = await open(ana);
  await safety("Saved for review");
  await press("Sync with stick");
  await see("Your work is on stick.", page.locator(".toast"));
  await see(/1 row of yours waits/, page.locator(".safety"));
  assert.deepEqual(query(ana, "SELECT b FROM t WHERE id = 2"), ["3"]);
});

test("a home whose folder was emptied is not said to have the work, and can be recovered", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  const [ben] = share(dir, "Ben");
  commit(dir, "UPDATE t SET a = 1");
  run(dir, "sync");
  rmSync(folder("host"), { recursive: true });
  folder("host");
  const { page, press, see, safety, confirm, shot } = await open(dir);
  await press("Sync");
  await safety("Unknown");
  await see("The host's folder is empty", page.locator(".safety"));
  await shot("emptied");
  await press("Recover");
  await confirm("Recover and sync");
  await safety("Saved");
  run(ben, "sync");
  assert.deepEqual(query(ben, "SELECT a FROM t"), ["1", "1"]);
});

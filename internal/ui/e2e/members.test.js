// A curator invites, watches and revokes, and a field worker joins and syncs, all without a terminal.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { serveBucket } from "./bucket.js";
import { commit, comesToHold, env, program, query, rig, run } from "./rig.js";

const schema = "CREATE TABLE counts (species TEXT PRIMARY KEY, individuals INTEGER)";

/**
 * Makes a survey that has a curator, and opens her page.
 * @param {Awaited<ReturnType<typeof rig>>} tools
 * @param {string[]} address
 */
async function survey(tools, ...address) {
  const office = tools.database("Carla", schema);
  run(office, "config", "user.email", "carla@example.org");
  run(office, "rule", "curators", "carla@example.org");
  run(office, "remote", "add", "origin", ...address);
  run(office, "sync", "-m", "Rules");
  return { office, carla: await tools.open(office, "#/members") };
}

/**
 * Runs a command as the user who has a home folder, and so a key, of their own.
 * @param {string} home
 * @param {string[]} args
 */
function runAs(home, ...args) {
  const { status, stdout, stderr } = spawnSync(program, args, { env: { ...env, XDG_CONFIG_HOME: home }, cwd: home, encoding: "utf8" });
  assert.ok(status === 0 || status === 3, stderr);
  return stdout;
}

/**
 * Presses Invite in the open dialog, and returns the path of the file that the browser saves.
 * @param {import("./rig.js").Laptop} carla
 * @param {string} dir
 */
async function invite(carla, dir) {
  const saving = carla.page.waitForEvent("download");
  await carla.confirm("Invite");
  const path = join(dir, (await saving).suggestedFilename());
  await (await saving).saveAs(path);
  return path;
}

/**
 * @param {import("./rig.js").Laptop} laptop
 * @param {string} name
 */
const lineOf = ({ page }, name) => page.getByRole("row").filter({ hasText: name });

/**
 * @param {import("./rig.js").Laptop} laptop
 * @param {"Commit" | "Commit and sync"} how
 */
async function commitTyped(laptop, how) {
  await laptop.saved();
  await laptop.press(how === "Commit" ? "Commit" : "Sync", laptop.page.locator(".topbar"));
  await laptop.page.getByLabel("What did you do?").fill("A day at the weir");
  await laptop.confirm(how);
}

test("a curator invites someone, sees her work arrive, revokes her and lets her in again", async (t) => {
  const tools = await rig(t);
  const { office, carla } = await survey(tools, "s3://surveys/rivers", "--endpoint", await serveBucket(tools));
  await carla.see("Names are not proved");
  await carla.press("Invite…");
  await carla.page.getByLabel("Their name").fill("Ana <b>Silva");
  await carla.page.getByLabel("Their email").fill("ana@example.org");
  await carla.press("Invite");
  await carla.see("is not a person like");
  await carla.page.getByLabel("Their name").fill("Ana Silva");
  await carla.press("Invite");
  await carla.see("Give a key to the bucket");
  await carla.page.getByLabel("Their key ID").fill("ANAKEY");
  await carla.page.getByLabel("Their secret key").fill("her-secret");
  const invitation = await invite(carla, tools.root);
  assert.match(readFileSync(invitation, "utf8"), /her-secret/);
  await carla.see("Invited", lineOf(carla, "Ana Silva"));
  await carla.see("Never", lineOf(carla, "Ana Silva"));
  await carla.safety("Saved");

  const ana = await tools.doubleClick(tools.folder("home"));
  await ana.page.getByLabel("Invitation", { exact: true }).setInputFiles(invitation);
  await ana.press("Join");
  await ana.safety("Saved");
  await ana.inGrid();
  await ana.type("mayfly{Tab}12{Enter}");
  await commitTyped(ana, "Commit and sync");
  await ana.safety("Saved");
  await ana.go("Members");
  await ana.see("Active", lineOf(ana, "Ana Silva"));
  assert.equal(await ana.page.getByRole("button", { name: /Revoke|Invite/ }).count(), 0);

  const thief = await tools.doubleClick(tools.folder("elsewhere"));
  await thief.page.getByLabel("Invitation", { exact: true }).setInputFiles(invitation);
  await thief.press("Join");
  await thief.see(/another laptop has used the invitation/i);

  await carla.press("Sync");
  await carla.see("Active", lineOf(carla, "Ana Silva"));
  await carla.safety("Saved");
  await carla.shot("members");
  await carla.press("Revoke…", lineOf(carla, "Ana Silva"));
  await carla.confirm("Revoke");
  await carla.see("Revoked", lineOf(carla, "Ana Silva"));

  await ana.go("counts");
  await ana.edit(0, 1, "99");
  await commitTyped(ana, "Commit and sync");
  await ana.safety("Saved for review");
  await ana.go("Review");
  await ana.see("from a laptop that is revoked", ana.page.locator("main"));
  assert.doesNotMatch(await ana.page.locator("main").innerText(), /clash/);
  await ana.go("Rows that wait");
  await ana.see("revoked", ana.page.locator("main"));
  assert.doesNotMatch(await ana.page.locator("main").innerText(), /clash/);
  await carla.press("Sync");
  await carla.see("1 row", lineOf(carla, "Ana Silva"));
  assert.deepEqual(query(office, "SELECT individuals FROM counts"), ["12"]);
  await carla.go("Review");
  await carla.see("from a laptop that is revoked");

  await carla.go("Members");
  await carla.press("Admit…", lineOf(carla, "Ana Silva"));
  assert.equal(await carla.page.locator("dialog select").inputValue(), "", "a laptop that was revoked may be a stolen one");
  await carla.page.locator("dialog select").selectOption({ index: 1 });
  await carla.confirm("Admit");
  await carla.see("Active", lineOf(carla, "Ana Silva"));
  await ana.press("Sync");
  await ana.safety("Saved");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT individuals FROM counts"), ["99"]);
});

test("a staff list is invited and revoked in one step, and the curator can't revoke herself", async (t) => {
  const tools = await rig(t);
  const { carla } = await survey(tools, tools.folder("host"));
  const list = join(tools.root, "staff.csv");
  const staff = Array.from({ length: 250 }, (_, n) => `Person ${n},p${n}@example.org,field`);
  writeFileSync(list, ["Name,Email,Team", ...staff].join("\n"));
  await carla.press("Invite a list…");
  await carla.page.getByLabel("Staff list", { exact: true }).setInputFiles(list);
  const archive = readFileSync(await invite(carla, tools.root), "latin1");
  assert.equal(new Set(archive.match(/p\d+@example\.org\.invitation/g)).size, 250);
  await carla.see(/the first 200 of 25\d/);
  await carla.page.getByLabel("Show").selectOption("Nothing for two weeks");
  await carla.see("Nobody", carla.page.locator(".placeholder"));
  await carla.page.getByLabel("Show").selectOption("Nothing yet");
  await carla.see("the first 200 of 250");
  await carla.press("Revoke a list…");
  await carla.page.getByLabel("List of people", { exact: true }).setInputFiles(list);
  await carla.confirm("Revoke");
  await carla.see("Everybody in staff.csv is revoked");
  await carla.see("Nobody", carla.page.locator(".placeholder"));
  await carla.page.getByLabel("Show").selectOption("Everybody");
  await carla.page.getByLabel("Find a person").fill("carla@");
  await carla.press("Revoke…");
  await carla.press("Revoke");
  await carla.see("would lock itself out");
});

test("the switch sends commits once the host is back, and never what is only typed", async (t) => {
  const tools = await rig(t);
  const dir = tools.database("Ana", schema);
  const [ben] = tools.share(dir, "Ben");
  const host = tools.folder("host");
  const ana = await tools.open(dir);
  await Promise.all([ana.page.waitForResponse("**/api/watch"), ana.page.getByLabel("Sync by itself").check()]);
  await ana.page.reload();
  assert.ok(await ana.page.getByLabel("Sync by itself").isChecked());

  renameSync(host, `${host}.away`);
  await ana.inGrid();
  await ana.type("mayfly{Tab}12{Enter}");
  await commitTyped(ana, "Commit");
  await ana.see("syncs by itself once it is online");
  run(dir, "sql", "INSERT INTO counts VALUES ('half typed', 1)");
  await setTimeout(3500); // so that a try has failed
  renameSync(`${host}.away`, host);
  const deadline = Date.now() + 60_000;
  while (JSON.parse(run(dir, "status", "--json")).unsaved > 0 && Date.now() < deadline) await setTimeout(200);
  run(ben, "sync");
  assert.deepEqual(query(ben, "SELECT species FROM counts"), ["mayfly"]);
  await comesToHold(dir, "SELECT species FROM counts", ["half typed", "mayfly"]);
  await ana.safety("Not committed");
});

test("a claim that nothing proves is warned of, until a curator settles it", async (t) => {
  const tools = await rig(t);
  const host = tools.folder("host");
  const { office, carla } = await survey(tools, host);
  run(office, "invite", join(tools.root, "ana.invitation"), "--name", "Ana <ana@example.org>");
  run(office, "rule", "curators", "carla@example.org,dev@example.org");
  commit(office, "INSERT INTO counts VALUES ('mayfly', 12)");
  run(office, "sync");
  const stranger = join(tools.root, "stranger");
  mkdirSync(stranger);
  runAs(stranger, "clone", host, ".");
  runAs(stranger, "config", "user.email", "dev@example.org");
  const key = runAs(stranger, "members", "key").trim();
  runAs(stranger, "sql", `INSERT INTO trail_keys (email, key, name, kind, revoked) VALUES ('dev@example.org', '${key}', 'Dev', 'admitted', 0)`);
  runAs(stranger, "commit", "-m", "Admit myself");
  execFileSync("go", ["run", "./testdata/forge", stranger], { cwd: import.meta.dirname });

  await carla.press("Sync");
  await carla.see("leaves a key of dev@example.org otherwise than the curators did");
  await carla.shot("warning");
  await carla.go("History");
  await carla.see("(unproved)");
  await carla.press("Settle…");
  await carla.confirm("Settle them");
  await carla.page.getByLabel("Warnings").waitFor({ state: "hidden" });
  assert.deepEqual(query(office, "SELECT count(*) FROM trail_keys WHERE email = 'dev@example.org'"), ["0"]);
});

test("a member vouches in the page for a curator's new laptop", async (t) => {
  const tools = await rig(t);
  const host = tools.folder("host");
  const { office } = await survey(tools, host);
  const [ana, ben, found] = ["ana", "ben", "found"].map((name) => join(tools.root, name));
  for (const home of [ana, ben, found]) mkdirSync(home);
  run(office, "invite", `${ana}.invitation`, "--name", "Ana <ana@example.org>");
  run(office, "invite", `${ben}.invitation`, "--name", "Ben <ben@example.org>");
  run(ana, "join", `${ana}.invitation`, ".");
  runAs(ben, "join", `${ben}.invitation`, ".");
  runAs(found, "clone", host, ".");
  runAs(found, "config", "user.email", "carla@example.org");
  const key = runAs(found, "members", "key").trim();

  const { page, press, shot, see } = await tools.open(ana, "#/members");
  await press("Vouch…");
  await page.getByLabel("The new laptop's key").fill(key);
  await press("Vouch", page.locator("dialog"));
  await see("It is no secret.");
  await shot("vouch");
  const codes = [await page.getByRole("textbox", { name: "Code" }).inputValue(), runAs(ben, "members", "vouch", "carla@example.org", key).trim()];
  assert.match(runAs(found, "members", "reclaim", ...codes), /is now a curator's/);
});

test("a founder who adds her email after inviting somebody goes on working and inviting", async (t) => {
  const tools = await rig(t);
  const dir = tools.database("Carla", schema);
  const [reader] = tools.share(dir, "reader");
  const carla = await tools.open(dir, "#/members");
  /** @param {string} name */
  async function inviteOne(name) {
    await carla.press("Invite…");
    await carla.type(`${name}{Tab}${name}@example.org`);
    await invite(carla, tools.root);
    await carla.see("Invited", lineOf(carla, `${name}@example.org`));
  }
  await inviteOne("ana");
  await carla.press("Carla", carla.page.locator(".sidebar"));
  await carla.page.getByLabel("Your email").fill("carla@example.org");
  await carla.confirm("Save");
  await inviteOne("ben");
  await carla.go("counts");
  await carla.inGrid();
  await carla.type("mayfly{Tab}12{Enter}");
  await commitTyped(carla, "Commit and sync");
  await carla.safety("Saved");
  run(reader, "pull");
  assert.deepEqual(query(reader, "SELECT * FROM counts"), ["mayfly,12"]);
});

test("on a bucket, a lost laptop is revoked while a review is open, and its replacement's invitation stays good", async (t) => {
  const tools = await rig(t);
  const { office, carla } = await survey(tools, "s3://surveys/rivers", "--endpoint", await serveBucket(tools));
  const [lost, replacement] = [tools.folder("lost"), tools.folder("replacement")];
  /** @param {string} home */
  async function inviteAna(home) {
    await carla.press("Invite…");
    await carla.type("Ana{Tab}ana@example.org{Tab}ANAKEY{Tab}her-secret");
    return invite(carla, home);
  }
  /**
   * @param {string} home
   * @param {string} sql
   */
  function work(home, sql) {
    runAs(home, "-C", "survey", "sql", sql);
    runAs(home, "-C", "survey", "sync", "-m", "Counts");
  }
  runAs(lost, "join", await inviteAna(lost), "survey");
  work(lost, "INSERT INTO counts VALUES ('mayfly', 12)");
  run(office, "sync");
  commit(office, "UPDATE counts SET individuals = 13");
  run(office, "sync");
  work(lost, "UPDATE counts SET individuals = 14");
  const invitation = await inviteAna(replacement);
  run(office, "sync");
  await carla.go("Review");
  await carla.press("Review");
  await carla.see("1 clash to settle", carla.page.locator("h1"));

  await carla.go("Members");
  await carla.press("Revoke…", lineOf(carla, "ana@example.org"));
  const which = carla.page.locator("dialog select");
  const key = runAs(lost, "-C", "survey", "members", "key").slice(0, 16);
  assert.match((await which.locator("option").allInnerTexts()).join("\n"), new RegExp(`1 laptop, and 1 invitation that nobody has used yet\nOnly ${key}, in use since \\d`));
  await which.selectOption({ index: 1 });
  await carla.shot("revoke");
  await carla.confirm("Revoke");
  work(lost, "INSERT INTO counts VALUES ('stolen', 1)");
  runAs(replacement, "join", invitation, "survey");
  work(replacement, "INSERT INTO counts VALUES ('midge', 2)");
  assert.deepEqual(query(join(replacement, "survey"), "SELECT * FROM counts"), ["mayfly,13", "midge,2"]);

  await carla.go("Review");
  await carla.press("Keep this", carla.page.getByRole("region", { name: "In review" }));
  await carla.see("Everything is settled", carla.page.locator("main"));
  await carla.press("Finish and sync");
  await carla.confirm("Commit and sync");
  await carla.safety("Saved");
  runAs(replacement, "-C", "survey", "sync");
  assert.deepEqual(query(join(replacement, "survey"), "SELECT * FROM counts"), ["mayfly,14", "midge,2"]);
  await carla.press("Carla", carla.page.locator(".sidebar"));
  await carla.see(run(office, "members", "key").slice(0, 64), carla.page.locator("dialog"));
});

test("a laptop that joined from a stick reaches the home with its invitation", async (t) => {
  const tools = await rig(t);
  const { office, carla } = await survey(tools, tools.folder("host"));
  await carla.press("Invite…");
  await carla.type("Ana{Tab}ana@example.org");
  const invitation = await invite(carla, tools.root);
  run(office, "remote", "add", "stick", tools.folder("stick"));
  run(office, "sync", "stick");
  const ana = await tools.doubleClick(tools.folder("home"));
  await ana.page.getByLabel("Invitation", { exact: true }).setInputFiles(invitation);
  await ana.page.getByLabel("Your crew's stick").fill(tools.folder("stick"));
  await ana.press("Join");
  await ana.inGrid();
  await ana.type("mayfly{Tab}12{Enter}");
  await commitTyped(ana, "Commit and sync");
  await ana.safety("Not yet in the survey");
  await ana.press("Reach the home…");
  await ana.page.getByLabel("Invitation", { exact: true }).setInputFiles(invitation);
  await ana.page.getByText("Or type its address").waitFor({ state: "hidden" });
  await ana.shot("reach-home");
  await ana.confirm("Connect and sync");
  await ana.safety("Saved");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT * FROM counts"), ["mayfly,12"]);
});

// A new person has the program and an invitation, and no terminal.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, readdirSync, statSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { minio } from "./minio.js";
import { query, rig, run } from "./rig.js";

const key = { id: "ANAKEY", secret: "first-secret-text" };
const newKey = { id: "ANAKEY2", secret: "second-secret-text" };
const phone = "07700 900123";

/**
 * Sets a survey up on MinIO, as its curator would.
 * @param {import("node:test").TestContext} t
 */
async function survey(t) {
  const [tools, bucket] = await Promise.all([rig(t), minio(t, key)]);

  /** @param {string} name */
  function share(name) {
    const dir = tools.database(`${name}-office`, "CREATE TABLE counts (species TEXT PRIMARY KEY, individuals INTEGER, notes TEXT)");
    run(dir, "remote", "add", "origin", `s3://surveys/${name}`, "--endpoint", bucket.endpoint, "--key-id", key.id, "--secret", key.secret);
    run(dir, "sync");
    return dir;
  }
  const office = share("rivers");
  let invitations = 0;

  /**
   * @param {import("./minio.js").Key} key
   * @param {string[]} flags
   */
  function invite({ id, secret }, dir = office, ...flags) {
    const path = join(tools.root, `ana-${++invitations}.invitation`);
    run(dir, "invite", path, "--name", "Ana Silva <ana@example.org>", "--key-id", id, "--secret", secret, ...flags);
    return path;
  }
  return { ...tools, bucket, office, share, invite, home: tools.folder("home") };
}

/**
 * Returns the files under a folder that hold a text.
 * @param {string} dir
 * @param {string} text
 */
const filesWith = (dir, text) => spawnSync("grep", ["-rlF", text, dir], { encoding: "utf8" }).stdout.split("\n").filter(Boolean);

/**
 * @param {import("./rig.js").Laptop} laptop
 * @param {string} path
 */
async function drop({ page }, path) {
  const dataTransfer = await page.evaluateHandle((text) => {
    const dropped = new DataTransfer();
    dropped.items.add(new File([text], "invitation"));
    return dropped;
  }, readFileSync(path, "utf8"));
  await page.getByRole("heading", { name: "Welcome" }).dispatchEvent("drop", { dataTransfer });
}

/**
 * @param {import("./rig.js").Laptop} laptop
 * @param {"Commit" | "Sync"} how
 */
async function commit(laptop, how) {
  await laptop.press(how, laptop.page.locator(".topbar"));
  await laptop.page.getByLabel("What did you do?").fill("A day at the weir");
  await laptop.confirm(how === "Sync" ? "Commit and sync" : "Commit");
}

test("someone joins, types a day's counts, takes a mistake back and syncs", async (t) => {
  const { home, office, invite, doubleClick } = await survey(t);
  const ana = await doubleClick(home);
  await ana.see("Choose your invitation");
  assert.notEqual(ana.opened, ana.page.url());
  assert.equal((await fetch(ana.opened)).status, 403, "the address on the browser's command line works only once");
  await ana.shot("start");
  await drop(ana, invite(key));
  await ana.see("Ana Silva, you are invited to rivers");
  await ana.shot("invited");
  await ana.press("Join");
  await ana.safety("Saved");

  await ana.inGrid();
  await ana.type(`mayfly{Tab}12{Tab}ask the farmer on ${phone}{Enter}snail{Tab}4{Enter}newt{Tab}1{Enter}`);
  await ana.saved();
  await commit(ana, "Commit");
  await ana.safety("Only on this laptop");
  assert.equal(query(join(home, "rivers"), `SELECT species FROM counts WHERE notes LIKE '%${phone}'`).length, 1);

  await ana.go("Changes");
  await ana.press("Take back this commit");
  await ana.confirm("Take it back");
  await ana.safety("Not committed");
  await ana.go("counts");
  await ana.edit(0, 2, "ask the farmer");
  await commit(ana, "Sync");
  await ana.safety("Saved");
  await ana.shot("joined");

  run(office, "sync");
  const everyVersion = "SELECT species, individuals, notes, commit_author FROM trail_history_counts ORDER BY species";
  const by = "Ana Silva <ana@example.org>";
  assert.deepEqual(query(office, everyVersion), [`mayfly,12,ask the farmer,${by}`, `newt,1,,${by}`, `snail,4,,${by}`]);
  const [kept, ...others] = filesWith(home, key.secret);
  assert.deepEqual([kept.startsWith(join(home, ".config")), statSync(kept).mode & 0o777, others], [true, 0o600, []]);

  await ana.press("Quit");
  await ana.see("tabletrail has stopped");
  await ana.ended;
  const nextDay = await doubleClick(home);
  await nextDay.see("Your surveys");
  await nextDay.shot("remembered");
  await nextDay.page.getByRole("button", { name: /^rivers/ }).click();
  await nextDay.see("ask the farmer");
});

test("a bad invitation says what is wrong and changes nothing, and a new one replaces a key", async (t) => {
  const { home, bucket, share, invite, doubleClick } = await survey(t);
  const good = invite(key);
  const toLakes = invite(key, share("lakes"));
  const ana = await doubleClick(home);
  const chooser = ana.page.getByLabel("Invitation", { exact: true });
  /** @param {string} text */
  const choose = (text) => chooser.setInputFiles({ name: "file", mimeType: "text/plain", buffer: Buffer.from(text) });
  await choose("species,individuals\n".repeat(100_000));
  await ana.see("This file is no invitation");
  await choose(readFileSync(good, "utf8").replace("first", "frist"));
  await ana.see("has been damaged");
  await chooser.setInputFiles(invite({ ...key, secret: "mistyped-secret" }));
  await ana.press("Join");
  await ana.see("the key is wrong");
  await ana.shot("wrong-key");
  assert.deepEqual(readdirSync(home), []);

  await chooser.setInputFiles(good);
  await ana.page.getByRole("alert").filter({ hasText: "the key is wrong" }).waitFor({ state: "detached" });
  await ana.page.getByLabel("Folder on this laptop").fill('"~/field/rivers"');
  await ana.press("Join");
  await ana.safety("Saved");
  assert.ok(existsSync(join(home, "field", "rivers", ".tabletrail")));

  await ana.press("Address and key");
  await chooser.setInputFiles(toLakes);
  await ana.see("you are invited to lakes");
  await ana.press("Change");
  await ana.see("holds another survey");
  await ana.shot("other-survey");
  await ana.confirm("Cancel");

  await bucket.admit(newKey);
  await ana.press("Sync");
  await ana.see("ask for a new invitation");
  await ana.press("Address and key");
  await chooser.setInputFiles(invite(newKey));
  await ana.see("you are invited to rivers");
  await ana.confirm("Change");
  await ana.press("Sync");
  await ana.see("Your work was on the host already");
  assert.deepEqual(filesWith(home, key.secret), []);
});

test("a copy goes on through a reload, and can be stopped", async (t) => {
  const { home, bucket, office, invite, doubleClick } = await survey(t);
  // A link that passes nothing until it is opened.
  let open = () => {};
  const opened = new Promise((resolve) => (open = () => resolve(null)));
  const link = createServer(async (near) => {
    near.on("error", () => {});
    await opened;
    const { port, hostname } = new URL(bucket.endpoint);
    const far = connect(Number(port), hostname).on("error", () => near.destroy());
    near.on("close", () => far.destroy()).pipe(far).pipe(near);
  }).listen(0, "127.0.0.1");
  await once(link, "listening");
  t.after(() => link.close());
  const { port } = /** @type {import("node:net").AddressInfo} */ (link.address());
  const invitation = invite(key, office, "--endpoint", `http://127.0.0.1:${port}`);

  const ana = await doubleClick(home);
  await drop(ana, invitation);
  await ana.press("Join");
  await ana.see("Copying the survey");
  await ana.page.reload();
  await ana.press("Stop");
  await ana.see("The copy was stopped");

  await drop(ana, invitation);
  await ana.press("Join");
  await ana.see("Copying the survey");
  await ana.shot("copying");
  await ana.page.reload();
  await ana.see("Copying the survey");
  open();
  await ana.safety("Saved");
});

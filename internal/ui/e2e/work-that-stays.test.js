// A file, an undo or the end of a link changes no more than was meant, and the page says what is left.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { comesToHold, commit, give, numbered, query, rig, run } from "./rig.js";

test("a second photo replaces the next row's only if that cell is selected", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE); INSERT INTO t (id) VALUES (1), (2)");
  const names = "SELECT coalesce(photo->>'name', 'none') FROM t";
  const two = { "a.txt": Buffer.from("a"), "b.txt": Buffer.from("b") };
  const { page, cell, see, saved, shot } = await open(dir);
  await give(cell(1, 1), "drop", { "ford.txt": Buffer.from("ford") });
  await see("ford.txt", cell(1, 1));
  await saved();
  await give(cell(0, 1), "drop", two);
  await see("has a file already");
  await shot("second-photo");
  assert.deepEqual(query(dir, names), ["none", "ford.txt"]);
  await cell(1, 1).click({ modifiers: ["Shift"] });
  await give(page.locator(".editor-at-rest textarea"), "paste", two);
  await comesToHold(dir, names, ["a.txt", "b.txt"]);
});

/** @param {import("node:test").TestContext} t */
async function asReader(t) {
  const { database, open } = await rig(t);
  const dir = database("Carla", "CREATE TABLE t (id INTEGER PRIMARY KEY)");
  run(dir, "config", "user.email", "carla@example.org");
  run(dir, "readers", "add", "office", "carla@example.org", "--spare", `${dir}.spare`);
  commit(dir, "ALTER TABLE t ADD COLUMN phone PRIVATE(office); INSERT INTO t VALUES (1, '007')");
  return { dir, open };
}

test("a reader's undo of a private cell, or of its row's deletion, leaves no edit", async (t) => {
  const { dir, open } = await asReader(t);
  const sealed = query(dir, "SELECT phone FROM t");
  const { cell, type, see, confirm, inGrid, safety } = await open(dir, "#/table?name=t");
  await cell(0, 1).click();
  await type("008{Enter}");
  await safety("Not committed");
  await comesToHold(dir, "SELECT reveal(phone) FROM t", ["008"]);
  await type("{Control+z}");
  await safety("Only on this laptop");
  assert.deepEqual(query(dir, "SELECT phone FROM t"), sealed);

  await type("{Control+Delete}");
  await confirm("Delete 1 row");
  await see("The row was deleted");
  await safety("Not committed");
  await inGrid();
  await type("{Control+z}");
  await safety("Only on this laptop");
  assert.deepEqual(query(dir, "SELECT phone FROM t"), sealed);
});

test("a reader's undo of a deletion, and of the change of key before it, changes no private cell", async (t) => {
  const { dir, open } = await asReader(t);
  const sealed = query(dir, "SELECT * FROM t");
  const { cell, edit, type, see, confirm, inGrid } = await open(dir, "#/table?name=t");
  await edit(0, 0, "9");
  await comesToHold(dir, "SELECT id FROM t", ["9"]);
  await cell(0, 1).click();
  await type("{Control+Delete}");
  await confirm("Delete 1 row");
  await see("The row was deleted");
  await inGrid();
  await type("{Control+z}{Control+z}");
  await comesToHold(dir, "SELECT * FROM t", sealed);
  assert.equal(run(dir, "diff"), "");
});

test("a download of a query that reveals private values says so", async (t) => {
  const { dir, open } = await asReader(t);
  const { page, see, press, confirm } = await open(dir, "#/sql");
  await page.getByLabel("SQL").fill("SELECT *, reveal(phone) FROM t");
  await press("Run");
  await press("Download…");
  await page.getByLabel("Format").selectOption("csv");
  const [file] = await Promise.all([page.waitForEvent("download"), confirm("Export")]);
  await see("The file has the private values");
  assert.doesNotMatch(await page.locator(".toasts").innerText(), /are sealed/);
  assert.match(readFileSync(await file.path(), "utf8"), /,007/);
});

test("a linked file's edits show under Changes, and its link ends only with a warning of them", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  share(dir);
  const file = join(dir, "l.sqlite");
  /** @param {string} sql */
  const inFile = (sql) => execFileSync("sqlite3", ["-cmd", ".timeout 20000", file, sql], { encoding: "utf8" }).trim();
  run(dir, "link", file);
  inFile("UPDATE t SET a = 7 WHERE id = 1");
  const { page, see, press, confirm, safety, shot } = await open(dir, "#/changes");
  await see("l.sqlite may have edits that are not committed");
  assert.equal(await page.getByText("Nothing to commit").count(), 0);
  await shot("changes-in-a-link");
  await press("See the linked files");
  await press("Discard its edits…");
  await confirm("Discard");
  await safety("Saved");
  await see("Nothing to commit");
  assert.equal(inFile("SELECT count(a) FROM t"), "0");

  await press("Linked files");
  await press("End…");
  inFile("UPDATE t SET a = 8 WHERE id = 2");
  await press("End it");
  await see("no sync takes those edits in");
  await shot("end-link");
  assert.match(run(dir, "link"), /is edited/);
  await press("End it, and leave the edits out");
  await page.locator("dialog").first().waitFor({ state: "detached" });
  assert.match(run(dir, "link"), /no file is linked/);
});

test("a member's refused Recover leaves an empty folder empty", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const dir = database("Ines", numbered(1));
  run(dir, "config", "user.email", "ines@example.org");
  run(dir, "rule", "curators", "ines@example.org");
  run(dir, "commit", "-m", "Rules");
  const [ben] = share(dir, "Ben");
  run(ben, "sync");
  rmSync(folder("host"), { recursive: true });
  const host = folder("host");
  const { press, see, safety } = await open(ben);
  await press("Sync");
  await safety("Unknown");
  await press("Recover");
  await press("Recover and sync");
  await see("Only a curator can recover");
  assert.deepEqual(readdirSync(host), []);
});

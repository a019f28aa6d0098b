// The bar says Saved only while the host has every edit, whatever the running program has seen for itself.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

test("a linked file's edit is named until it is on the host, also if the file is locked or the edit refused", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", numbered(2));
  const [ben] = share(ana, "Ben");
  const file = join(ana, "l.sqlite");
  run(ana, "link", file);
  const { page, see, press, safety } = await open(ana);
  const isNamed = () => see("l.sqlite may have edits that are on this laptop only", page.locator(".safety"));
  await safety("Saved");
  execFileSync("sqlite3", [file, "UPDATE t SET a = 7 WHERE id = 1"]);
  await isNamed();

  const holder = spawn("sqlite3", [file]);
  t.after(() => holder.kill());
  holder.stdin.write("BEGIN EXCLUSIVE; SELECT 1;\n");
  await once(holder.stdout, "data");
  await press("Sync");
  await see("What you had committed");
  await isNamed();
  holder.stdin.end();
  await once(holder, "exit");
  await press("Sync");
  await see("Your work is saved on the host");
  await safety("Saved");
  run(ben, "sync");
  assert.deepEqual(query(ben, "SELECT a FROM t WHERE id = 1"), ["7"]);

  execFileSync("sqlite3", [file, "UPDATE t SET a = 'many' WHERE id = 2"]);
  await press("Sync");
  await see("this waits until it is corrected in the file");
  await page.reload();
  await isNamed();
});

test("a home or a stick that was found empty has no work, after a restart too", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const ana = database("Ana", numbered(2));
  share(ana);
  run(ana, "remote", "add", "stick", folder("stick"));
  commit(ana, "UPDATE t SET a = 1");
  run(ana, "sync", "stick");
  /** @param {string} name */
  const empty = (name) => {
    rmSync(folder(name), { recursive: true });
    folder(name);
  };
  const first = await open(ana);
  await first.safety("Not yet in the survey");
  empty("stick");
  await first.press("Sync with stick");
  await first.see("The folder of stick is empty");
  await first.safety("Only on this laptop");
  run(ana, "sync");
  await first.safety("Saved");
  empty("host");
  await first.press("Sync");
  await first.safety("Unknown");

  const second = await open(ana);
  await second.safety("Unknown");
  assert.match(run(ana, "status"), /folder was empty/);
  await second.press("Recover");
  await second.confirm("Recover and sync");
  await second.safety("Saved");
});

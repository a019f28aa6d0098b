// What only a person can know is asked in the page, and the answer carries the work to its end.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const plants = `CREATE TABLE plants (id INTEGER PRIMARY KEY, name TEXT, n INTEGER);
  INSERT INTO plants VALUES (1, 'sedge', 1), (2, 'rush', 2), (3, 'mint', 3), (4, 'dock', 4), (5, 'flag', 5)`;

/**
 * Exports the plants, and chooses the file for import once it has been changed.
 * @param {import("node:test").TestContext} t
 * @param {(csv: string) => string} change
 */
async function comesBack(t, change) {
  const { root, database, open } = await rig(t);
  const dir = database("Ana", plants);
  run(dir, "export", "plants", join(root, "plants.csv"));
  const buffer = Buffer.from(change(readFileSync(join(root, "plants.csv"), "utf8")));
  const laptop = await open(dir, "#/import?table=plants");
  await laptop.page.getByLabel("File to import").setInputFiles({ name: "plants.csv", mimeType: "text/csv", buffer });
  return { dir, ...laptop };
}

/** @param {Awaited<ReturnType<typeof comesBack>>} laptop */
async function importsTheEdit({ dir, page, see }) {
  await see("Nothing is saved yet");
  await page.getByRole("button", { name: /^Import/ }).click();
  await see("Imported:");
  assert.deepEqual(query(dir, "SELECT name, n FROM plants"), ["sedge,1", "rush,20", "mint,3", "dock,4", "flag,5"]);
}

test("a column that a program rewrote is left out, and the edit beside it comes in", async (t) => {
  const laptop = await comesBack(t, (csv) => csv.replace(/^(\d),([a-z]+),/gm, (_, id, name) => `${id},${name.toUpperCase()},`).replace("RUSH,2", "RUSH,20"));
  await laptop.see("may have been rewritten");
  await laptop.page.getByRole("button", { name: /^A program did that/ }).click();
  await importsTheEdit(laptop);
});

test("a spreadsheet's error keeps what was exported", async (t) => {
  const laptop = await comesBack(t, (csv) => csv.replace("mint,3", "mint,#N/A").replace("rush,2", "rush,20"));
  await laptop.press("Leave them as they are");
  await importsTheEdit(laptop);
});

test("private values that can't be sealed are sent only once the person agrees", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const office = database("Carla", "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)");
  run(office, "config", "user.email", "carla@example.org");
  run(office, "readers", "add", "office", "carla@example.org", "--spare", `${office}.spare`);
  const [ana] = share(office, "Carla2");
  run(ana, "config", "user.name", "Carla");
  run(ana, "config", "user.email", "carla@example.org");
  run(ana, "remote", "add", "stick", folder("stick"));
  commit(ana, "INSERT INTO nests VALUES (1, '007')");
  run(ana, "sync", "stick");
  commit(office, "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)");
  run(office, "sync");
  const { press, see, safety, shot } = await open(ana, "#/changes");
  await press("Sync");
  await see("every member can read them");
  await shot("send-plain");
  await press("Cancel");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT count(*) FROM trail_held"), ["0"]);
  await press("Sync");
  await press("Send the values in the clear");
  await safety("Saved for review");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT table_name FROM trail_held"), ["nests"]);
});

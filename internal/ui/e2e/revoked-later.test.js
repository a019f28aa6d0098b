// A theft is reported late, so work that waited before the revocation is marked too.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { commit, numbered, query, rig, run, runWithKey } from "./rig.js";

test("waiting work says that its laptop has been revoked, and is reviewed only by itself", async (t) => {
  const { root, database, share, folder, open } = await rig(t);
  const office = database("Carla", numbered(1));
  run(office, "config", "user.email", "carla@example.org");
  share(office);
  const keyOf = (/** @type {string} */ name) => folder(`${name}-settings`);
  const names = ["ana", "ben", "dev"];
  for (const name of names) {
    run(office, "invite", join(root, `${name}.invitation`), "--name", `${name} <${name}@example.org>`);
    runWithKey(keyOf(name), root, "join", join(root, `${name}.invitation`), join(root, name));
  }
  commit(office, "UPDATE t SET a = 1");
  run(office, "sync");
  for (const [n, name] of names.entries()) {
    runWithKey(keyOf(name), join(root, name), "sql", `UPDATE t SET a = ${n + 2}`);
    runWithKey(keyOf(name), join(root, name), "sync", "-m", "Counts");
  }
  run(office, "sync");
  run(office, "members", "revoke", "ben@example.org");

  const { page, see, shot } = await open(office, "#/review");
  await see("has been revoked", page.locator(".waiting").filter({ hasText: "review/ben" }));
  await see("Review all 2 that clash");
  await shot("revoked-later");
  assert.equal(await page.locator(".waiting").filter({ hasText: "revoked" }).count(), 1);
  run(office, "review");
  assert.deepEqual(query(office, "SELECT theirs FROM trail_conflicts ORDER BY 1"), ["2", "4"]);
});

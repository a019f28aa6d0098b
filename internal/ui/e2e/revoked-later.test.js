// A theft is reported late, so work that waited before the revocation is marked too.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { commit, env, numbered, program, query, rig, run } from "./rig.js";

test("waiting work says that its laptop has been revoked, and is reviewed only by itself", async (t) => {
  const { root, database, share, folder, open } = await rig(t);
  const office = database("Carla", numbered(1));
  run(office, "config", "user.email", "carla@example.org");
  share(office);
  /** @type {(name: string, ...args: string[]) => void} Each person has a key of their own. */
  const as = (name, ...args) => {
    const { status, stderr } = spawnSync(program, args, { env: { ...env, XDG_CONFIG_HOME: folder(`${name}-settings`) }, cwd: root, encoding: "utf8" });
    assert.ok(status === 0 || status === 3, stderr);
  };
  const names = ["ana", "ben", "dev"];
  for (const name of names) {
    run(office, "invite", join(root, `${name}.invitation`), "--name", `${name} <${name}@example.org>`);
    as(name, "join", `${name}.invitation`, name);
  }
  commit(office, "UPDATE t SET a = 1");
  run(office, "sync");
  for (const [n, name] of names.entries()) {
    as(name, "-C", name, "sql", `UPDATE t SET a = ${n + 2}`);
    as(name, "-C", name, "sync", "-m", "Counts");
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

// With a standby, Sync goes on when the home is gone, and the page never claims a copy that isn't there.
import assert from "node:assert/strict";
import { renameSync } from "node:fs";
import { test } from "node:test";
import { commit, numbered, query, rig, run } from "./rig.js";

test("the page uses the standby by itself, and follows when that becomes the home", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const office = database("Ines", numbered(2));
  const [dir] = share(office, "Ana");
  const [home, spare] = [run(office, "remote").split("\t")[1].trim(), folder("spare")];
  run(office, "remote", "standby", spare);
  run(dir, "sync");
  commit(dir, "UPDATE t SET a = 1 WHERE id = 1");
  const { page, press, see, safety, shot } = await open(dir);
  await press("Sync");
  await see("The standby has it too");
  assert.equal(await page.getByRole("button", { name: "Sync with standby" }).count(), 0);

  renameSync(spare, folder("away"));
  commit(dir, "UPDATE t SET a = 2 WHERE id = 1");
  await safety("Only on this laptop");
  await press("Sync");
  await see("It has one copy");
  await see("the standby may lack some", page.locator(".safety"));
  await shot("one-copy");
  renameSync(folder("away"), spare);

  renameSync(home, folder("lost"));
  commit(dir, "UPDATE t SET a = 3 WHERE id = 1");
  await safety("Only on this laptop");
  await press("Sync");
  await see("Your work is safe on the standby");
  await safety("On the standby");
  await shot("on-standby");
  assert.doesNotMatch(await page.locator("body").innerText(), /on the host|Saved\b/);
  await page.reload();
  await safety("On the standby");

  run(office, "remote", "home", "standby", "--force");
  run(office, "sync");
  assert.deepEqual(query(office, "SELECT a FROM t WHERE id = 1"), ["3"]);
  await press("Sync");
  await safety("Saved");
  await shot("followed");
});

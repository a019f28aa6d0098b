// A curator invites somebody to one region.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { rig, run } from "./rig.js";

test("an invitation is to the region that the curator chooses, and none is chosen for her", async (t) => {
  const tools = await rig(t);
  const office = tools.database("Carla", "CREATE TABLE sites (name TEXT PRIMARY KEY, region TEXT); INSERT INTO sites VALUES ('weir', 'north'), ('ford', 'south')");
  run(office, "config", "user.email", "carla@example.org");
  run(office, "regions", "on", "sites.region");
  run(office, "remote", "add", "origin", tools.folder("host"));
  run(office, "sync", "-m", "Divide the survey");
  run(office, "exchange");
  const carla = await tools.open(office, "#/members");
  await carla.press("Invite…");
  await carla.page.getByLabel("Their name").fill("Ana Silva");
  await carla.page.getByLabel("Their email").fill("ana@example.org");
  const region = carla.page.getByLabel("Their region");
  assert.equal(await region.evaluate((choice) => /** @type {HTMLSelectElement} */ (choice).validity.valueMissing), true);
  await region.selectOption({ label: "south" });
  const saving = carla.page.waitForEvent("download");
  await carla.confirm("Invite");
  const path = join(tools.root, "ana.invitation");
  await (await saving).saveAs(path);
  assert.match(readFileSync(path, "utf8"), /regions\/south/);
  await carla.see("south", carla.page.getByRole("row").filter({ hasText: "Ana Silva" }));
});

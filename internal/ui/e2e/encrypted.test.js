// A survey that is shared from the page is encrypted, unless its founder says otherwise.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { rig, run } from "./rig.js";

test("only an invitation opens a survey that the page has shared", async (t) => {
  const tools = await rig(t);
  const office = tools.database("Carla", "CREATE TABLE nests (place TEXT PRIMARY KEY); INSERT INTO nests VALUES ('Quixley Gorge')");
  const host = join(tools.root, "rivers");
  const carla = await tools.open(office);
  await carla.press("Sync", carla.page.locator(".topbar"));
  await carla.page.getByLabel("Shared address").fill(host);
  await carla.shot("share-encrypted");
  await carla.confirm("Connect");
  await carla.safety("Saved");
  assert.equal(readFileSync(join(host, "manifest"), "latin1").slice(0, 5), "TTMF\xe1");

  const stranger = await tools.doubleClick(tools.folder("stranger"));
  await stranger.page.getByText("Copy from an address").click();
  await stranger.page.getByLabel("Shared address").fill(host);
  await stranger.press("Copy it to this laptop");
  await stranger.see("Ask a curator for an invitation");

  const invitation = join(tools.root, "ana.invitation");
  run(office, "invite", invitation, "--name", "Ana Silva <ana@example.org>");
  const ana = await tools.doubleClick(tools.folder("home"));
  await ana.page.getByLabel("Invitation", { exact: true }).setInputFiles(invitation);
  await ana.press("Join");
  await ana.see("Quixley Gorge");
});

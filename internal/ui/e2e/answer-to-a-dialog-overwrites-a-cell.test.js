// While the grid has the keys, no dialog covers its cells or shows a box whose answer would go into one.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig, run } from "./rig.js";

test("the address that a first sync asks for doesn't replace a note that its dialog hides", async (t) => {
  const { database, folder, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'dry'), (2, 'otter spraint')");
  const { page, cell, type, see, safety, shot } = await open(dir);
  await cell(0, 1).click();
  await type("wet{Enter}{Control+Shift+s}First{Enter}");
  await see("Share this survey", page.locator("dialog"));
  await shot("question-at-the-edge");
  assert.equal(await page.getByLabel("Shared address").isVisible(), false);
  const [line, grid] = [await page.locator("dialog").boundingBox(), await page.locator(".editable").boundingBox()];
  assert.ok(line && grid && line.y + line.height <= grid.y);
  await type(`{F9}${folder("host")}{Enter}`);
  await safety("Saved");
  assert.ok(run(dir, "remote").includes(folder("host")));
  assert.deepEqual(query(dir, "SELECT note FROM t"), ["wet", "otter spraint"]);
});

// A script saves what its preview showed.
import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, query, rig } from "./rig.js";

test("a script saves the random value that its preview shows", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const { page, press, see } = await open(dir, "#/sql");
  await page.getByLabel("SQL", { exact: true }).fill("UPDATE t SET a = abs(random())");
  await press("Run");
  await see("Nothing is saved yet");
  const shown = (await page.locator("main").innerText()).replaceAll(",", "");
  await press("Save the change");
  await see("Changed 1 row");
  assert.ok(shown.includes(query(dir, "SELECT a FROM t")[0]));
});

// Faults that are known and not mended. Each test says what should happen, and is expected to fail.
import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, rig } from "./rig.js";

const known = { todo: true };

test("rows that are typed while the program is stopped are listed once it is back", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("11{Enter}");
  await first.saved();
  const second = await open(dir);
  await second.caughtUp();
  assert.equal(await second.page.locator(".refused form").count(), 1);
});

// A value that has no place is kept like any other that is refused. CONTROL=1 mistypes one in a cell instead.
import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a value that is typed past the last row is listed by the next run", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(1, 1).click();
  await first.type("51{Enter}");
  await first.kept();
  await first.caughtUp(); // no later change of the status prompts the tab
  if (control) await first.cell(0, 1).click();
  await first.type("6o{Enter}");
  await first.see(control ? "doesn't fit" : "so this has no place");
  await first.kept();
  await first.stop();
  const second = await open(dir);
  assert.equal(await second.page.locator(".refused").getByLabel("Value of a").inputValue(), "6o");
});

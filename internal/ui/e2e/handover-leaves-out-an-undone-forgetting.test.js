// A value that is forgotten in the old tab, and brought back with Ctrl+Z, is taken along by the next handover.
// CONTROL=1 leaves out the handover in between.
import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, rig } from "./rig.js";

/**
 * @param {import("./rig.js").Laptop} from
 * @param {import("./rig.js").Laptop} to
 */
async function handOver(from, to) {
  await from.page.getByLabel("The new tab's address").fill(to.page.url());
  const [tab] = await Promise.all([from.page.context().waitForEvent("page"), from.press("Take them there")]);
  await tab.locator(".table-view").waitFor();
  await tab.close();
  await to.caughtUp();
}

test("the new tab lists what the old one says that it has sent", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("3{Enter}4{Enter}");
  await first.saved();
  const second = await open(dir);
  await handOver(first, second);
  await first.press("Forget it", first.page.locator(".refused form").nth(1));
  if (!process.env.CONTROL) await handOver(first, second);
  await first.cell(0, 1).click();
  await first.type("{Control+z}");
  await first.page.locator(".refused form").nth(1).waitFor();
  await handOver(first, second);
  await first.see("These were sent to a new tab");
  assert.equal(await second.page.locator(".refused form").count(), 2);
});

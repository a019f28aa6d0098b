// What was taken to the next run and saved there is not offered again. CONTROL=1 leaves the second handover out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, rig } from "./rig.js";

test("a row that was handed over and saved isn't listed as not saved after a second handover", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("{Control+Enter}5{Enter}");
  await first.page.locator(".refused form").waitFor();
  const second = await open(dir);
  const entries = second.page.locator(".refused form");

  async function handOver() {
    await first.page.getByLabel("The new tab's address").fill(second.page.url());
    const [tab] = await Promise.all([first.page.context().waitForEvent("page"), first.press("Take them there")]);
    await tab.locator(".table-view").waitFor();
    await second.caughtUp();
  }
  await handOver();
  await second.see("This was typed while the program was stopped");
  await second.press("Save", entries.first());
  await comesToHold(dir, "SELECT count(*) FROM t WHERE a = 5", ["1"]);
  await second.kept();
  await first.see("These were sent to a new tab");
  if (!process.env.CONTROL) await handOver();
  assert.equal(await entries.count(), 0);
});

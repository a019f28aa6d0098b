// What was typed while the program was stopped can be taken to its next run, and needn't be typed again.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, rig } from "./rig.js";

test("values that were typed while the program was stopped are saved in its next run, and in no other survey", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const other = await open(database("ben", numbered(2)));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("11{Enter}21{Enter}");
  await first.page.locator(".refused form").nth(1).waitFor();
  const second = await open(dir);

  /** @param {string} address */
  async function takeTo(address) {
    await first.page.getByLabel("The new tab's address").fill(address);
    const [tab] = await Promise.all([first.page.context().waitForEvent("page"), first.press("Take them there")]);
    return tab;
  }
  await (await takeTo(other.page.url())).getByText("typed for another survey").waitFor();
  await takeTo(second.page.url());
  const entries = second.page.locator(".refused form");
  await entries.nth(1).waitFor();
  assert.equal(await entries.count(), 2);
  await second.press("Save", entries.nth(1));
  await entries.nth(1).waitFor({ state: "detached" });
  await second.press("Save", entries.first());
  await comesToHold(dir, "SELECT a FROM t", ["11", "21"]);
});

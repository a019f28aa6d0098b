// What was taken to the next run and saved there is not offered again. CONTROL=1 leaves the second handover out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, rig } from "./rig.js";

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
  await handOver(first, second);
  await second.see("This was typed while the program was stopped");
  await second.press("Save", entries.first());
  await comesToHold(dir, "SELECT count(*) FROM t WHERE a = 5", ["1"]);
  await second.kept();
  await first.see("These were sent to a new tab");
  if (!process.env.CONTROL) await handOver(first, second);
  assert.equal(await entries.count(), 0);
});

test("a third run doesn't take in what the second has saved", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("{Control+Enter}5{Enter}");
  await first.page.locator(".refused form").waitFor();
  const second = await open(dir);
  await handOver(first, second);
  await second.press("Save", second.page.locator(".refused form"));
  await comesToHold(dir, "SELECT count(*) FROM t WHERE a = 5", ["1"]);
  await second.kept();
  await second.caughtUp();
  await second.stop();
  const third = await open(dir);
  await handOver(first, third);
  assert.equal(await third.page.locator(".refused form").count(), 0);
});

test("a refused row that was corrected while the program was stopped is listed once, as corrected", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.type("{Control+Enter}5o{Enter}");
  await first.see("doesn't fit");
  await first.kept();
  await first.stop();
  await first.edit(1, 1, "50");
  await first.see("isn't answering", first.page.locator(".refused form"));
  const second = await open(dir);
  await handOver(first, second);
  const entries = second.page.locator(".refused form");
  assert.deepEqual(await entries.locator("b").allInnerTexts(), ["t › new row: 50"]);
  await second.press("Save", entries);
  await comesToHold(dir, "SELECT a FROM t WHERE id > 1", ["50"]);
});

test("a value that is corrected in the old tab after one handover replaces itself with the next", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("5{Enter}");
  await first.page.locator(".refused form").waitFor();
  const second = await open(dir);
  await handOver(first, second);
  for (const value of ["55", "5"]) {
    await first.see("These were sent to a new tab");
    await first.page.locator(".refused form").getByLabel("Value of a").fill(value);
    await first.see("Only this tab has");
    await handOver(first, second);
    assert.equal(await second.page.locator(".refused form").getByLabel("Value of a").inputValue(), value);
  }
});

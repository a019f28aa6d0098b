// Once the program has stopped, the page takes no typing. What was under way at that moment can be taken to the next run.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, query, rig } from "./rig.js";

/** @typedef {import("./rig.js").Laptop} Laptop */

/** @param {Laptop} laptop */
const notice = ({ page }) => page.getByRole("dialog", { name: "tabletrail has stopped" });

/**
 * Returns the tab in which another run takes in what a laptop's tab has.
 * @param {Laptop} from
 * @param {Laptop} to
 */
async function handOver(from, to) {
  await notice(from).getByLabel("The new tab's address").fill(to.page.url());
  const [tab] = await Promise.all([from.page.context().waitForEvent("page"), from.press("Take them there")]);
  await tab.locator(".table-view, :text('typed for another survey')").waitFor();
  return tab;
}

for (const signal of ["SIGINT", "SIGKILL"]) {
  test(`no key reaches the grid after ${signal}, and the page needs no poll to learn of it`, async (t) => {
    const { database, open } = await rig(t);
    const dir = database("ana", numbered(2));
    const laptop = await open(dir);
    const { page, cell, type, see, kept, shot, pid } = laptop;
    await page.clock.install();
    const waits = page.waitForRequest("**/api/await-end");
    await page.reload();
    await waits;
    await cell(0, 1).click();
    await type("7{Enter}");
    await kept();
    await page.clock.pauseAt(Date.now() + 600_000);
    process.kill(pid ?? assert.fail("the program isn't running"), signal);
    await see("Your work is on this laptop", notice(laptop));
    await type("{Escape}{Escape}{Escape}11{Enter}{Control+z}{Delete}{Control+s}");
    await shot("stopped");
    assert.equal(await page.locator(".editor, .refused form, dialog:not(.stopped)").count(), 0);
    assert.ok(await notice(laptop).isVisible());
    assert.deepEqual(query(dir, "SELECT a FROM t"), ["7", ""]);
  });
}

test("a status that was on its way as the program stopped doesn't take the notice away", async (t) => {
  const { database, open } = await rig(t);
  const { page, inGrid } = await open(database("ana", numbered(1)));
  await inGrid();
  const shown = await page.evaluate(async () => {
    const status = await (await fetch("api/status", { method: "POST", body: "{}" })).json();
    /** @type {{resolve: (answer: unknown) => void, reject: (error: Error) => void}[]} */
    const calls = [];
    Object.assign(globalThis, { fetch: (/** @type {string} */ url) => new Promise((resolve, reject) => url === "api/status" && calls.push({ resolve, reject })) });
    const isShown = () => new Promise((resolve) => setTimeout(() => resolve(Boolean(document.querySelector("dialog.stopped[open]")))));
    for (let n = 0; n < 2; n++) dispatchEvent(new Event("focus")); // which asks for the status
    calls[0].reject(new TypeError("no connection"));
    const atFirst = await isShown();
    calls[1].resolve({ ok: true, json: () => status });
    return [atFirst, await isShown()];
  });
  assert.deepEqual(shown, [true, true]);
});

test("a row that was half typed is listed, and is taken to the next run once, and to no other survey", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const other = await open(database("ben", numbered(1)));
  const first = await open(dir);
  await first.inGrid();
  await first.type("{Control+Enter}5{Tab}6");
  await first.stop();
  await first.see("t › new row: 5, 6", notice(first));
  await first.shot("stopped-in-mid-row");
  await (await handOver(first, other)).getByText("typed for another survey").waitFor();

  const second = await open(dir);
  await handOver(first, second);
  await second.see("The program stopped as this was typed", second.page.locator(".refused"));
  await second.press("Save");
  await comesToHold(dir, "SELECT a, b FROM t WHERE id > 1", ["5,6"]);
  await second.kept();
  await second.caughtUp();
  await second.stop();

  const third = await open(dir);
  await handOver(first, third);
  await third.caughtUp();
  assert.equal(await third.page.locator(".refused form").count(), 0);
});

test("a refused row that was being corrected is listed once by the next run, as corrected", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  const first = await open(dir);
  await first.inGrid();
  await first.type("{Control+Enter}5o{Enter}");
  await first.see("doesn't fit", first.page.locator(".refused"));
  await first.kept();
  await first.type("{ArrowUp}50");
  await first.stop();
  await first.see("t › new row: 50", notice(first));
  const second = await open(dir);
  await handOver(first, second);
  await second.caughtUp();
  const entries = second.page.locator(".refused form");
  assert.deepEqual(await entries.locator("b").allInnerTexts(), ["t › new row: 50"]);
  await second.press("Save", entries);
  await comesToHold(dir, "SELECT a FROM t WHERE id > 1", ["50"]);
});

// An answer of the program that comes late undoes nothing that the person has begun meanwhile.
import { test } from "node:test";
import { comesToHold, commit, numbered, rig, run } from "./rig.js";

/**
 * Opens Review while Ben's clash waits on the host, and holds up the reading of its list that a change begins.
 * @param {import("node:test").TestContext} t
 */
async function beingReadAgain(t) {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  for (const [n, laptop] of [dir, ...share(dir, "Ben")].entries()) {
    commit(laptop, `UPDATE t SET a = ${n} WHERE id = 1`);
    run(laptop, "sync");
  }
  const ana = await open(dir, "#/review");
  await ana.see("Nothing waits for review");
  const release = await ana.hold("waiting");
  const asked = ana.page.waitForRequest("**/api/waiting");
  commit(dir, "UPDATE t SET a = 5 WHERE id = 2");
  await asked;
  return { ...ana, release };
}

test("the host is checked, though the list of waiting work was being read again", async (t) => {
  const { page, press, see, release } = await beingReadAgain(t);
  await press("Check the host");
  release();
  await see("Ben", page.locator("article.waiting"));
});

test("a press on a button counts, though its view's answer comes before it is let go", async (t) => {
  const { page, see, release } = await beingReadAgain(t);
  await page.getByRole("button", { name: "Change the rules…" }).evaluate((button) => {
    const read = Response.prototype.json;
    // The press begins just as the answer is read, and ends once the page has had its turn to draw that.
    Response.prototype.json = async function () {
      const answer = await read.call(this);
      if (!this.url.endsWith("/waiting")) return answer;
      button.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true }));
      setTimeout(() => {
        button.dispatchEvent(new PointerEvent("pointerup", { bubbles: true }));
        if (button.isConnected && button instanceof HTMLElement) button.click();
      });
      return answer;
    };
  });
  release();
  await see("Locked tables", page.locator("dialog"));
});

test("a grid whose rows come late doesn't take the keys from a correction", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const { page, cell, type, see, kept, hold } = await open(dir);
  await cell(0, 1).click();
  await type("1o{Enter}");
  await see("doesn't fit");
  await kept();
  const release = await hold("rows");
  await page.reload();
  await page.locator(".refused").getByLabel("Value of a").click();
  await type("{End}{Backspace}2");
  release();
  await cell(1, 0).waitFor();
  await type("3{Enter}");
  await comesToHold(dir, "SELECT a FROM t WHERE id = 1", ["123"]);
});

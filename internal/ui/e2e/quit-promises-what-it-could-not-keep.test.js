// Quit doesn't clear the page of a value that neither the table nor the list of drafts could take.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { numbered, query, rig } from "./rig.js";

test("a value that could not be kept stays in view after Quit, and can be taken to the next run", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const { page, cell, type, press, caughtUp, ended, pid } = await open(dir);
  await cell(0, 1).click();
  execFileSync("prlimit", ["--fsize=0", "--pid", String(pid ?? assert.fail("the program isn't running"))]); // as on a full disk
  await type("4711{Enter}");
  await page.locator(".refused").getByLabel("Value of a").waitFor();
  await caughtUp();
  await press("Quit");
  const dialog = page.locator("dialog[open]");
  assert.match(await dialog.innerText(), /only this tab has it/);
  await press("Quit", dialog);
  await ended;
  const box = page.getByLabel("The new tab's address");
  await box.waitFor();
  const next = await open(dir);
  await box.fill(next.page.url());
  const [tab] = await Promise.all([page.context().waitForEvent("page"), press("Take them there")]);
  assert.equal(await tab.locator(".refused").getByLabel("Value of a").inputValue(), "4711");
  assert.deepEqual(query(dir, "SELECT a FROM t WHERE a NOT NULL"), []);
});

test("a value that Quit says will be listed again is listed again", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const { page, cell, type, press, ended } = await open(dir);
  await cell(0, 1).click();
  await type("4711x{Enter}");
  await page.locator(".refused").getByLabel("Value of a").waitFor();
  await press("Quit");
  const dialog = page.locator("dialog[open]");
  assert.match(await dialog.innerText(), /listed again/);
  await press("Quit", dialog);
  await page.getByText("Your work is on this laptop").waitFor();
  await ended;
  const next = await open(dir);
  assert.equal(await next.page.locator(".refused").getByLabel("Value of a").inputValue(), "4711x");
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, rig } from "./rig.js";
import { slowCalls } from "./slow.js";

test("a slowed page sends its first call late, and still works", async (t) => {
  const { database, open } = await rig(t);
  const { page } = await open(database("ana", numbered(1)));
  await slowCalls(page, 1500);
  await page.reload();
  await page.locator(".topbar .safety").waitFor();
  const sent = await page.evaluate(() => performance.getEntriesByType("resource").find(({ name }) => name.includes("/api/"))?.startTime);
  assert.ok(Number(sent) >= 1400, `it was sent after ${sent} ms`);
});

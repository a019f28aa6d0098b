import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, rig } from "./rig.js";
import { slowCalls } from "./slow.js";

test("a slowed page's requests are late, and it still works", async (t) => {
  const { database, open } = await rig(t);
  const { page } = await open(database("ana", numbered(1)));
  await slowCalls(page, 1000);
  await page.reload();
  await page.locator(".topbar .safety").waitFor();
  // Of any three in a row, one waits for over half of the most. A busy machine only adds to that.
  const took = await page.evaluate(async () => {
    const began = performance.now();
    await Promise.all([1, 2, 3].map(() => fetch(location.pathname)));
    return performance.now() - began;
  });
  assert.ok(took > 500, `three requests took ${took} ms`);
});

// Typing corrects no refused value whose key has gone to another row. CONTROL=1 clicks the cell in the tab that saw the trade.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

for (const how of ["after a reload", "by the arrow keys"]) {
  test(`the ford's refused value stays listed when the mill's cell is reached ${how}`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO t (id, site) VALUES (1, 'ford'), (2, 'mill')");
    const [ben] = share(dir, "ben");
    commit(ben, "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9");
    run(ben, "sync");
    const { page, cell, type, see, saved, kept, caughtUp } = await open(dir);
    await cell(0, 2).click();
    await type("12x{Enter}");
    await saved();
    await kept();
    run(dir, "sync");
    if (how === "after a reload" && !process.env.CONTROL) await page.reload();
    await see("mill", cell(0, 1));
    await caughtUp();
    if (how === "after a reload" || process.env.CONTROL) await cell(0, 2).click();
    else await type("{ArrowUp}");
    await type("30{Enter}");
    await kept();
    const listed = await page.locator(".refused form").getByLabel("Value of n").evaluateAll((boxes) => boxes.map((box) => /** @type {HTMLTextAreaElement} */ (box).value));
    assert.deepEqual({ listed, stored: query(dir, "SELECT site, n FROM t WHERE n NOT NULL") },
      process.env.CONTROL ? { listed: ["12x"], stored: ["mill,30"] } : { listed: ["12x", "30"], stored: [] });
  });
}

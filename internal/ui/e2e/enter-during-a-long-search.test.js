// After Enter in the search box, Down goes to the first row that is found, however long the search takes.
// CONTROL=1 waits for the row before Enter.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

test("a count goes to the row that a long search has found, and makes no new row", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, taxon TEXT, n INTEGER);
    INSERT INTO t (id, taxon) VALUES (1, 'Baetis rhodani'), (2, 'Perla')`);
  const { page, type, see, saved, inGrid } = await open(dir);
  await inGrid();
  // The first answer stops short of the row, as in a long table. The rest is held, so that Enter surely comes while it runs.
  await page.evaluate(() => {
    const real = fetch;
    const released = new Promise((resolve) => addEventListener("release", resolve));
    globalThis.fetch = async (url, options) => {
      const { text, from } = url === "api/rows" ? JSON.parse(String(options?.body)) : {};
      if (from) await released;
      const response = await real(url, options);
      if (from || text !== "Perla") return response;
      const whole = await response.json();
      return Response.json({ ...whole, rows: [], resume: whole.rows[0].place, searched: 0.5 });
    };
  });
  await type("{Control+f}Perla");
  await see("0 rows so far");
  if (!process.env.CONTROL) await type("{Enter}");
  await page.evaluate(() => dispatchEvent(new Event("release")));
  await see("Perla", page.locator(".editable"));
  if (process.env.CONTROL) await type("{Enter}");
  await type("{ArrowDown}{End}7{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT taxon, n FROM t WHERE n NOT NULL"), ["Perla,7"]);
});

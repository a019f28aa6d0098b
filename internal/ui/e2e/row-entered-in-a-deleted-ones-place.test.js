// A value doesn't go to a row that a colleague entered under the key of the one that was seen, however she entered it.
// CONTROL=1 has her commit between the deletion and the new row.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);
const plot = "CREATE TABLE t (id INTEGER PRIMARY KEY, depth INTEGER, n INTEGER); INSERT INTO t (id, depth) VALUES (2, 20)";

/** @type {Record<string, (ben: string, tools: Awaited<ReturnType<typeof rig>>) => Promise<void>>} */
const ways = {
  async "on the page"(ben, { open }) {
    const { page, cell, type, confirm, caughtUp, kept } = await open(ben);
    await cell(0, 0).click();
    await type("{Control+Delete}");
    await confirm("Delete 1 row");
    await caughtUp();
    if (control) run(ben, "commit", "-m", "No such plot");
    await page.locator("tfoot td").first().click();
    await type("2{Tab}30{Enter}");
    await kept();
  },
  async "by an import"(ben, { root }) {
    run(ben, "sql", "DELETE FROM t WHERE id = 2");
    if (control) run(ben, "commit", "-m", "No such plot");
    writeFileSync(join(root, "more.csv"), "id,depth\n2,30\n");
    run(ben, "import", "t", join(root, "more.csv"));
  },
  async "in commits that she undid"(ben) {
    commit(ben, "DELETE FROM t WHERE id = 2");
    commit(ben, "INSERT INTO t (id, depth) VALUES (2, 30)");
    for (let n = 0; n < 2 && !control; n++) run(ben, "undo");
  },
};

for (const [how, replace] of Object.entries(ways)) {
  test(`a half-typed value is refused after a colleague has deleted its row and entered another ${how}`, async (t) => {
    const tools = await rig(t);
    const dir = tools.database("ana", plot);
    const [ben] = tools.share(dir, "ben");
    await replace(ben, tools);
    run(ben, "sync", "-m", "Another plot");
    const { cell, type, kept } = await tools.open(dir);
    await cell(0, 2).click();
    await type("5");
    run(dir, "sync");
    await type("{Enter}");
    await kept();
    assert.deepEqual(query(dir, "SELECT * FROM t"), ["2,30,"]);
  });
}

test("a half-typed value is refused after its row was deleted and another imported on the same laptop", async (t) => {
  const tools = await rig(t);
  const dir = tools.database("ana", plot);
  const { cell, type, kept } = await tools.open(dir);
  await cell(0, 2).click();
  await type("5");
  await ways["by an import"](dir, tools);
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["2,30,"]);
});

test("a half-typed value is saved after a colleague has put its row back as it was, and edited it", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("ana", plot);
  const [ben] = share(dir, "ben");
  run(ben, "sql", "DELETE FROM t WHERE id = 2");
  run(ben, "sql", "INSERT INTO t (id, depth) VALUES (2, 20)");
  run(ben, "sql", "UPDATE t SET depth = 21");
  run(ben, "sync", "-m", "Deeper");
  const { cell, type, kept } = await open(dir);
  await cell(0, 2).click();
  await type("5");
  run(dir, "sync");
  await type("{Enter}");
  await kept();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["2,21,5"]);
});

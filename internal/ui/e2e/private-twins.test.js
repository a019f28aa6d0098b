// A private column takes, refuses and keeps what is typed as a plain one does, for a reader and for a volunteer.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run, runWithKey } from "./rig.js";

/**
 * Opens a table of three rows, whose columns are id, open, and then private ones.
 * @param {import("node:test").TestContext} t
 * @param {boolean} reads
 */
async function nests(t, reads) {
  const tools = await rig(t);
  const dir = tools.database("Carla", "CREATE TABLE t (id INTEGER PRIMARY KEY, open TEXT); INSERT INTO t (id) VALUES (1), (2), (3)");
  run(dir, "config", "user.email", "carla@example.org");
  const addReader = ["readers", "add", "office", "carla@example.org", "--spare", `${dir}.spare`];
  if (reads) run(dir, ...addReader);
  else runWithKey(tools.folder("reader"), dir, ...addReader);
  const columns = Object.entries({ note: "TEXT", eggs: "INTEGER", lat: "REAL", day: "DATE", seen: "BOOLEAN" });
  commit(dir, `${columns.map(([name, type]) => `ALTER TABLE t ADD COLUMN ${name} PRIVATE(office, ${type});`).join("")}
    UPDATE t SET note = '${"long ".repeat(84)}', eggs = 10, lat = 51.5, seen = true WHERE id = 1`);
  /**
   * @param {string} column
   * @param {string[]} values
   */
  async function holds(column, values) {
    run(dir, "readers", "recover", `${dir}.spare`);
    await comesToHold(dir, `SELECT reveal(${column}) FROM t WHERE ${column} NOT NULL`, values);
  }
  return { dir, holds, ...(await tools.open(dir)) };
}

for (const reads of [true, false]) {
  const who = reads ? "a reader" : "a volunteer";

  test(`what ${who} must correct outlasts a reload, with its reason`, async (t) => {
    const { page, cell, type, see, press, kept, holds } = await nests(t, reads);
    await cell(0, 4).click();
    await type("51.4471 N{Enter}");
    await see("doesn't fit lat");
    await kept();
    await page.reload();
    await see("doesn't fit lat");
    const box = page.locator(".refused").getByLabel("Value of lat");
    assert.equal(await box.inputValue(), "51.4471 N");
    await box.fill("51.4471");
    await press("Save");
    await holds("lat", ["51.4471"]);
  });

  test(`${who} gets the guards of plain numbers and dates`, async (t) => {
    const { cell, type, paste, see, holds } = await nests(t, reads);
    await cell(0, 3).click();
    await type("+3{Enter}");
    await see("only a COUNTER can be added to");
    await cell(0, 4).click();
    await paste("1.250\n3,5");
    await see("Nothing was pasted");
    await cell(0, 5).click();
    await paste("31/01/2026\n03/04/2026\n05/06/2026");
    await holds("day", ["2026-01-31", "2026-04-03", "2026-06-05"]);
    await holds("eggs", ["10"]);
    await holds("lat", ["51.5"]);
  });
}

test("a volunteer can paste a sealed cell only in a column of its type", async (t) => {
  const { dir, cell, paste, see, holds } = await nests(t, false);
  const [sealed] = query(dir, "SELECT eggs FROM t WHERE id = 1");
  await cell(1, 4).click();
  await paste(sealed);
  await see("sealed for another type");
  await cell(2, 1).click();
  await paste(sealed);
  await see("so it can't go in open");
  await cell(2, 3).click();
  await paste(sealed);
  await holds("eggs", ["10", "10"]);
  await holds("lat", ["51.5"]);
});

test("a volunteer's Backspace leaves a long value whole, and her refused row keeps its reason", async (t) => {
  const { page, cell, type, see, kept } = await nests(t, false);
  await cell(0, 2).click();
  await type("{Backspace}{Enter}{Control+Enter}{Home}four{Tab}{Tab}Lee{Enter}");
  await see("doesn't fit id");
  await kept();
  await page.reload();
  await see("doesn't fit id");
  assert.doesNotMatch(await page.locator(".refused").innerText(), /sealed|Lee/);
});

test("a volunteer is told that she can't filter by a private value", async (t) => {
  const { page, cell, see, press } = await nests(t, false);
  await cell(0, 4).click();
  await press("Filter");
  await page.getByLabel("Comparison").selectOption("at-least");
  await page.locator("dialog").getByLabel("Value", { exact: true }).fill("51");
  await page.keyboard.press("Enter");
  await see("can only filter by whether a cell is empty");
});

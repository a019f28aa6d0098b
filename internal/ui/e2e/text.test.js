import assert from "node:assert/strict";
import { test } from "node:test";
import { rig, run } from "./rig.js";

const markup = `"'><img src=x onerror=alert(1)><script>alert(2)</script><a href=javascript:alert(3)>`;
/** @param {string} text */
const literal = (text) => `'${text.replaceAll("'", "''")}'`;
/** @param {string} text */
const name = (text) => `"${text.replaceAll('"', '""')}"`;

test("stored text stays text in every view", async (t) => {
  const { database, open } = await rig(t);
  const [table, column] = [`t${markup}#?&`, `c${markup}`];
  const dir = database("ana", `CREATE TABLE ${name(table)} (id TEXT PRIMARY KEY, ${name(column)} TEXT, __proto__ TEXT REFERENCES ${name(table)});
    INSERT INTO ${name(table)} VALUES (${literal(markup)}, ${literal(markup)}, ${literal(markup)}), ('z', 'a' || char(8238, 27, 0) || 'b', NULL)`);
  /** @param {string} suffix */
  const change = (suffix) => {
    run(dir, "sql", `UPDATE ${name(table)} SET ${name(column)} = ${literal(markup + suffix)} WHERE id <> 'z'`);
    run(dir, "commit", "-m", markup + suffix);
  };
  run(dir, "switch", "-c", "other");
  change("theirs");
  run(dir, "switch", "main");
  change("ours");
  run(dir, "merge", "other");

  const { page, see, go, press, confirm, cell, type } = await open(dir);
  /**
   * @param {string} text
   * @param {string} within
   */
  async function shows(text, within) {
    await see(text, page.locator(within));
    assert.equal(await page.locator("body script, img:not([src='icon.svg']), a:not([href^='#/'])").count(), 0);
  }
  await shows(`${markup}theirs`, ".clash");
  await press("Keep this", page.getByRole("region", { name: "Incoming" }));
  await see("Look over the result");
  await go("Changes");
  await shows(`${markup}theirs`, "ins");
  await go("Review");
  await press("Finish");
  await confirm("Commit");
  await go("Decisions");
  await shows(`${markup}ours`, ".clash");
  await page.getByTitle("Show the row").click();
  await shows(column, "thead");
  await cell(0, 1).click();
  await press("This cell's past");
  await shows(`${markup}ours`, ".past");
  await press("Remove this filter");
  await shows("a‹U+202E›‹U+001B›‹U+0000›b", "tbody");
  await press("Add row");
  await page.keyboard.insertText(markup);
  await type("{Tab}{Tab}{F2}");
  await shows(markup, ".picker");
  await type("{Enter}");
  await shows("<img", ".refused [role=alert]");
  await press("Forget it");
  await go("History");
  await shows(`${markup}ours`, ".commits");
  await go("SQL");
  await page.getByLabel("SQL").fill(`SELECT * FROM ${name(table)}`);
  await press("Run");
  await shows(`${markup}theirs`, "tbody");
  await go("Import");
  await page.getByLabel("File to import").setInputFiles({ name: "<img src=x>.csv", mimeType: "text/csv", buffer: Buffer.from(`a,b\n${name(markup)},1\n`) });
  await shows(markup, "tbody");
});

// A spreadsheet's block is pasted cell for cell, or refused.
// CONTROL=1 leaves the trigger out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, query, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("quotes in two cells of one pasted row don't make one of them", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, gear TEXT, who TEXT)");
  const { page, saved, inGrid, caughtUp } = await open(dir);
  await inGrid();
  const rows = [['"big one, maybe', control ? "pipe" : 'pipe 12"', "Ana"], ["small", "net", "Ben"]];
  await page.locator(".editor-at-rest textarea").evaluate((box, [text, html]) => {
    const clipboardData = new DataTransfer();
    clipboardData.setData("text/plain", text);
    clipboardData.setData("text/html", html);
    box.dispatchEvent(Object.assign(new Event("paste", { bubbles: true, cancelable: true }), { clipboardData }));
  }, [rows.map((row) => `${row.join("\t")}\n`).join(""), `<table>${rows.map((row) => `<tr><td>${row.join("</td><td>")}</td></tr>`).join("")}</table>`]);
  await caughtUp();
  await saved();
  assert.deepEqual(query(dir, "SELECT gear FROM t WHERE who IS NULL"), []);
  await comesToHold(dir, "SELECT who FROM t ORDER BY who", ["Ana", "Ben"]);
});

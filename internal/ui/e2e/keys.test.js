// The keys do what they do in Excel, so that whoever types without looking fills the cells that they mean.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, numbered, query, rig } from "./rig.js";

/** @type {[name: string, keys: string, rows: string[]][]} Each begins in the first row's a, and gives a and b of the four rows. */
const cases = [
  ["Enter goes back to the column where the Tabs began", "11{Tab}7{Enter}12{Tab}8{Enter}", ["11,7", "12,8", ",", ","]],
  ["also after a Tab past the last column", "1{Tab}2{Tab}{Enter}3{Tab}4{Enter}", ["1,2", "3,4", ",", ","]],
  ["also when the first cell was passed over", "{Tab}1{Enter}{Tab}2{Enter}", [",1", ",2", ",", ","]],
  ["but not after an arrow", "1{ArrowRight}2{Enter}3{Enter}", ["1,2", ",3", ",", ","]],
  ["Enter passes over a row", "1{Enter}{Enter}3{Enter}", ["1,", ",", "3,", ","]],
  ["Shift+Enter goes up", "{Enter}{Enter}3{Shift+Enter}2{Shift+Enter}1{Tab}", ["1,", "2,", "3,", ","]],
  ["Shift+Tab comes back from past the last column", "1{Tab}2{Tab}{Shift+Tab}3{Enter}", ["1,3", ",", ",", ","]],
  ["an arrow comes back from past the last row", "1{Enter}2{Enter}3{Enter}4{Enter}{ArrowUp}5{Tab}", ["1,", "2,", "3,", "5,"]],
  ["F2 goes on from the value", "1{Enter}{ArrowUp}{F2}2{Enter}", ["12,", ",", ",", ","]],
  ["Delete clears at once", "1{Tab}2{Enter}{ArrowUp}{Delete}{Escape}", [",2", ",", ",", ","]],
  ["Tab wraps within a block", "{Shift+ArrowRight}{Shift+ArrowDown}1{Tab}2{Tab}3{Tab}4{Tab}", ["1,2", "3,4", ",", ","]],
  ["Enter wraps within a block", "{Shift+ArrowRight}{Shift+ArrowDown}1{Enter}2{Enter}3{Enter}4{Enter}", ["1,3", "2,4", ",", ","]],
  ["Ctrl+Enter fills a block", "{Shift+ArrowDown}{Shift+ArrowDown}5{Control+Enter}", ["5,", "5,", "5,", ","]],
  ["Ctrl+Space selects the column", "{Control+Space}6{Control+Enter}", ["6,", "6,", "6,", "6,"]],
  ["Ctrl+arrow stops at the end of the values", "1{Enter}2{Enter}{Control+ArrowUp}{Control+ArrowUp}{Control+ArrowDown}{ArrowDown}3{Enter}", ["1,", "2,", "3,", ","]],
];

test("each key moves as it does in Excel", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(4));
  const { page, cell, type, saved } = await open(dir);
  for (const [name, keys, rows] of cases) {
    await cell(0, 1).click();
    await type("{Shift+End}{Shift+PageDown}{Delete}{Escape}");
    await type(keys);
    await saved();
    assert.deepEqual(query(dir, "SELECT a, b FROM t"), rows, name);
    assert.equal(await page.locator(".refused form").count(), 0, name);
  }
});

test("a value that is typed past an edge is kept aside, and the next row begins where it should", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const { page, cell, type, saved, shot } = await open(dir);
  await cell(0, 1).click();
  await type("1{Tab}2{Tab}97{Enter}3{Tab}4{Enter}98{Tab}99{Enter}");
  await saved();
  await shot("past-end");
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,1,2", "2,3,4"]);
  assert.deepEqual(await page.locator(".refused textarea").evaluateAll((boxes) => boxes.map((box) => /** @type {HTMLTextAreaElement} */ (box).value)), ["97", "98", "99"]);
});

test("new rows begin where the Tabs began, and Alt+Enter starts a line in a cell", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (a INTEGER, b INTEGER, note TEXT, d INTEGER)");
  const { type, inGrid } = await open(dir);
  await inGrid();
  await type("{Tab}1{Tab}x{Enter}{Tab}2{Tab}two{Alt+Enter}lines{Enter}");
  await comesToHold(dir, "SELECT a, b, replace(note, char(10), '/'), d FROM t ORDER BY b", [",1,x,", ",2,two/lines,"]);
});

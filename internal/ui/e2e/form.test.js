// The form adds the rows that were typed into it, and no others.
import assert from "node:assert/strict";
import { test } from "node:test";
import { query, rig } from "./rig.js";

const visits = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (7, 'Weir'), (8, 'Old mill');
  CREATE TABLE visits (note TEXT, site INTEGER REFERENCES sites, n INTEGER)`;

test("a date or a yes in the form is saved as it was typed, or refused", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (day DATE, note TEXT, wet BOOLEAN, dry BOOLEAN)");
  const { page, press, type, see } = await open(dir);
  await see("No rows here yet");
  await press("Add row");
  for (const typed of ["12152026", "061526"]) {
    await type(`{Control+a}${typed}{Enter}`);
    await see(new RegExp(`${typed}.*write a date as`), page.getByRole("alert"));
  }
  await type("{Control+a}2026-06-15{Tab}{Tab}1{Tab}0{Enter}");
  await see("The row was added");
  assert.deepEqual(query(dir, "SELECT day, note, wet + 0, dry + 0 FROM t"), ["2026-06-15,,1,0"]);
});

test("a form in which nothing was typed adds no row", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", visits);
  const { page, press, type, see, confirm } = await open(dir, "#/table?name=visits");
  await see("No rows here yet");
  await press("Add row");
  await type("first");
  await press("Add, then another");
  await see("1 added so far");
  await confirm("Add");
  assert.deepEqual(query(dir, "SELECT * FROM visits"), ["first,,"]);

  await press("Add row");
  await type("{Enter}");
  await see("Nothing is filled in");
  await type("second{Tab}7{Tab}");
  await page.getByRole("button", { name: "Add, then another" }).dblclick();
  await see("1 added so far");
  await type("x{Backspace}");
  await confirm("Add"); // it holds only the site that was kept
  assert.deepEqual(query(dir, "SELECT * FROM visits"), ["first,,", "second,7,"]);
});

test("rows typed while the last is being added are all kept", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", visits);
  const { press, type, see, confirm, hold, shot } = await open(dir, "#/table?name=visits");
  await see("No rows here yet");
  await press("Add row");
  const release = await hold("update");
  for (const keys of ["a{Tab}7{Tab}1", "b{Tab}{Tab}two", "c{Tab}8{Tab}3"]) {
    await type(keys);
    await press("Add, then another");
  }
  await type("d{Tab}{Tab}");
  release();
  await see(/Not added: b, (7|Weir), two/);
  await see("2 added so far");
  await shot("form-refused");
  await type("4");
  await press("Add");
  await see("A row above was not added");
  await press("Correct it");
  await type("{Control+a}2");
  await confirm("Add");
  assert.deepEqual(query(dir, "SELECT * FROM visits ORDER BY n"), ["a,7,1", "b,7,2", "c,8,3", "d,8,4"]);
});

test("Esc closes a list of suggestions, and keeps what was typed", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", visits);
  const { page, press, type, see, hold, cell, saved } = await open(dir, "#/table?name=visits");
  await see("No rows here yet");
  await press("Add row");
  await type("kept{Tab}7");
  await page.getByRole("option", { name: "Weir" }).waitFor();
  await type("{Escape}");
  assert.equal(await page.getByRole("option", { name: "Weir" }).count(), 0);
  assert.ok(await page.locator("dialog").isVisible());

  const release = await hold("rows");
  await type("{Backspace}8{Escape}{Tab}5{Enter}"); // before the list has come
  await see("The row was added");
  release();
  assert.deepEqual(query(dir, "SELECT * FROM visits"), ["kept,8,5"]);

  await cell(0, 1).click();
  await type("7{Escape}{Tab}6{Escape}");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM visits"), ["kept,7,5"]);
});

// Faults that are known and not mended. Each test says what should happen, and is expected to fail.
import assert from "node:assert/strict";
import { test } from "node:test";
import { numbered, query, rig, run } from "./rig.js";

const known = { todo: true };

test("a value stays with a row that has no title when that trades its key", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `${numbered(2)}; UPDATE t SET a = 10 * id`);
  const { cell, type, saved } = await open(dir);
  await cell(0, 2).click();
  await type("1");
  run(dir, "sql", "UPDATE t SET id = 9 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2; UPDATE t SET id = 2 WHERE id = 9");
  await type("1{Enter}");
  await saved();
  assert.deepEqual(query(dir, "SELECT a, b FROM t WHERE a = 20"), ["20,"]);
});

test("rows that are typed while the program is stopped are listed once it is back", known, async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const first = await open(dir);
  await first.cell(0, 1).click();
  await first.stop();
  await first.type("11{Enter}");
  await first.saved();
  const second = await open(dir);
  await second.caughtUp();
  assert.equal(await second.page.locator(".refused form").count(), 1);
});

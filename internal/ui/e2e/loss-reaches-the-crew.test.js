// A stick tells the crew that the home has lost work, and no longer that it has theirs.
import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";
import { commit, numbered, rig, run } from "./rig.js";

test("the bar doesn't say Saved once a crewmate has found the home empty", async (t) => {
  const { database, share, folder, open } = await rig(t);
  const ana = database("Ana", numbered(1));
  const [ben] = share(ana, "Ben");
  for (const dir of [ana, ben]) run(dir, "remote", "add", "stick", folder("stick"));
  commit(ben, "UPDATE t SET a = 1");
  run(ben, "sync", "stick");
  run(ana, "sync", "stick");
  run(ana, "sync");
  rmSync(folder("host"), { recursive: true });
  folder("host");
  assert.throws(() => run(ana, "sync"));
  run(ana, "sync", "stick");
  run(ben, "sync", "stick");
  const { page } = await open(ben);
  assert.match(await page.locator(".safety b").innerText(), /^(Unknown|Not yet in the survey)$/);
});

// After a commit in mid-row, Enter leads to the blank row, also if the rest of the row was pasted.
// CONTROL=1 leaves the trigger out.
import { test } from "node:test";
import { comesToHold, rig } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("the next row's first value doesn't overwrite what was pasted after a commit in mid-row", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER)");
  const { page, type, paste, see, inGrid, caughtUp } = await open(dir);
  await inGrid();
  await type(control ? "1{Tab}" : "1{Tab}{Control+s}Half{Enter}");
  await page.locator("dialog").waitFor({ state: "detached" });
  await paste("22\t33\n");
  await see("33", page.locator(".editable"));
  await type("{Enter}4{Enter}");
  await caughtUp();
  await comesToHold(dir, "SELECT a, b, c FROM t ORDER BY a", ["1,22,33", "4,,"]);
});

// A day that is passed over is not taken from a row that merely happens to be listed last.
// CONTROL=1 leaves the trigger out.
import { test } from "node:test";
import { comesToHold, commit, rig, run } from "./rig.js";

const control = Boolean(process.env.CONTROL);

test("a day that is passed over in the first new row gets its default", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", `CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE DEFAULT CURRENT_DATE, n INTEGER); ${control ? "" : "INSERT INTO t VALUES (1, '2019-05-01', 1)"}`);
  const { type, saved, inGrid } = await open(dir);
  await inGrid();
  await type("{Control+Enter}{Tab}5{Enter}");
  await saved();
  await comesToHold(dir, "SELECT day > '2020' FROM t WHERE n = 5", ["1"]);
});

test("the next row doesn't get the day of a colleague's row that a sync has brought", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", "CREATE TABLE t (id INTEGER PRIMARY KEY, day DATE, n INTEGER)");
  const [ben] = share(ana, "Ben");
  if (!control) commit(ben, "INSERT INTO t (day, n) VALUES ('2026-06-20', 99)");
  run(ben, "sync");
  const { type, see, saved, inGrid, caughtUp } = await open(ana);
  await inGrid();
  await type("2026-05-01{Tab}1{Enter}{Tab}2{Enter}{ArrowUp}{End}3{Control+Shift+s}First{Enter}");
  await see("saved on the host");
  await caughtUp();
  await type("{Control+Enter}4{Enter}");
  await saved();
  await comesToHold(ana, "SELECT day FROM t WHERE n = 4", ["2026-05-01"]);
});

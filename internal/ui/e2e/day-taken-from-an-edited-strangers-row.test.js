// A colleague's row that has taken the key of one's last new row never counts as that. CONTROL=1 leaves the deed out.
import assert from "node:assert/strict";
import { test } from "node:test";
import { commit, query, rig, run } from "./rig.js";

const deeds = {
  "a note was typed in it": "checked{Enter}",
  "it got another key": "{ArrowLeft}{ArrowLeft}7{Enter}",
  "a later row was undone": "{Control+Enter}2026-06-06{Tab}6{Enter}{Control+z}",
};

for (const [deed, keys] of Object.entries(deeds)) {
  test(`a new row doesn't get the day of Ben's row after ${deed}`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("ana", "CREATE TABLE t (day DATE, id INTEGER PRIMARY KEY, n INTEGER, note TEXT)");
    const [ben] = share(dir, "ben");
    commit(ben, "INSERT INTO t VALUES ('2026-01-01', 4, 9, NULL)");
    run(ben, "sync");
    const { cell, type, see, kept, inGrid, caughtUp } = await open(dir);
    await inGrid();
    await type("2026-05-05{Tab}4{Tab}1{Enter}");
    await kept();
    run(dir, "sync", "-m", "A count");
    await caughtUp();
    await see("2026-01-01", cell(0, 0));
    await cell(0, 3).click();
    if (!process.env.CONTROL) await type(keys);
    await kept();
    await caughtUp();
    await type("{Control+Enter}{Tab}5{Tab}2{Enter}");
    await kept();
    assert.deepEqual(query(dir, "SELECT day FROM t WHERE id = 5"), ["2026-05-05"]);
  });
}

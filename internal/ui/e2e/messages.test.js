// What the page says is true when it is said, and goes when it no longer is.
import assert from "node:assert/strict";
import { test } from "node:test";
import { gatedBucket } from "./bucket.js";
import { comesToHold, commit, numbered, query, rig, run } from "./rig.js";

test("Ctrl+Z says that it can't pass an import or a script, and undoes nothing before them", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const { page, cell, type, saved, see, go, press, inGrid } = await open(dir);
  await cell(0, 1).click();
  await type("1{Enter}");
  await go("Import");
  await page.getByLabel("File to import").setInputFiles({ name: "t.csv", mimeType: "text/csv", buffer: Buffer.from("id,a,b\n3,3,3\n") });
  await press("Import");
  await inGrid();
  await type("{Control+z}{Control+z}");
  await see("can't take back the import");
  await cell(1, 1).click();
  await type("2{Enter}");
  await go("SQL");
  await page.getByLabel("SQL").fill("UPDATE t SET b = 0");
  await press("Run");
  await press("Save the change");
  await see("Changed 3 rows");
  await page.locator(".tables a").click();
  await inGrid();
  await type("{Control+z}");
  await see("can't take back the SQL script");
  await saved();
  assert.deepEqual(query(dir, "SELECT * FROM t"), ["1,1,0", "2,2,0", "3,3,0"]);
});

test("Ctrl+Z brings back a row that was deleted in its details, wherever the focus is", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(2));
  const { page, type, see, press, confirm } = await open(dir);
  await page.getByRole("button", { name: "Open this row" }).first().click();
  await press("Delete this row");
  await confirm("Delete 1 row");
  await see("Ctrl+Z brings it back");
  await type("{Control+z}");
  await comesToHold(dir, "SELECT id FROM t", ["1", "2"]);
  await page.getByRole("button", { name: "Keys" }).focus();
  await type("{Control+y}");
  await comesToHold(dir, "SELECT id FROM t", ["2"]);
});

test("a message covers nothing, and goes with the next deed or view", async (t) => {
  const { database, open } = await rig(t);
  const { page, cell, type, paste, see, go, shot } = await open(database("ana", numbered(2)));
  const message = page.locator(".toast");
  for (const next of [() => type("5{Enter}"), () => go("History")]) {
    await cell(0, 1).click();
    await paste("1\n2\n3\n");
    await see("Nothing was pasted", message);
    await shot("message");
    const [main, box] = [await page.locator("main").boundingBox(), await message.boundingBox()];
    assert.ok(main && box && main.y + main.height <= box.y);
    await next();
    await message.waitFor({ state: "detached" });
  }
});

test("a dialog's error goes once what it was about is changed", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", numbered(2));
  for (const [n, laptop] of [dir, ...share(dir, "Ben")].entries()) {
    commit(laptop, `UPDATE t SET a = ${n}`);
    run(laptop, "sync");
  }
  const { page, press, see } = await open(dir, "#/review");
  await press("Check the host");
  await press("Review");
  await press("Settle all 2…");
  await press("Settle them");
  await see("Choose what to keep");
  await page.getByLabel("For each of them").selectOption("theirs");
  await see("This settles 2 clashes");
  assert.doesNotMatch(await page.locator("body").innerText(), /Choose what to keep|work under review has/);
});

test("a sync doesn't claim what was typed while it ran, and a host that hangs is noticed", async (t) => {
  const tools = await rig(t);
  const { gate, behindGate } = await gatedBucket(tools, tools.database("Ana", numbered(2)));
  const { page, cell, type, press, see, safety, saved, shot } = await tools.open(await behindGate("Ben"));
  const release = gate(/manifest/);
  await press("Sync");
  await safety("No answer yet", { syncing: true });
  await shot("hung");
  await cell(0, 1).click();
  await type("5{Enter}");
  await saved();
  release();
  await see("What you have typed since is only on this laptop");
  await safety("Not committed");
  assert.doesNotMatch(await page.locator("body").innerText(), /all your work|Your work (is|was)/i);
});

test("a locked table says so in the grid, in Changes and before an undo", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ines", numbered(2));
  run(dir, "config", "user.email", "ines@example.org");
  commit(dir, "UPDATE t SET a = 1", "Ones");
  const ines = await open(dir, "#/review");
  run(dir, "rule", "locked", "t");
  await ines.see("The lock on t does nothing until one is");
  run(dir, "rule", "curators", "ines@example.org");
  run(dir, "commit", "-m", "Rules");
  const [ana] = share(dir, "Ana");
  const { page, cell, type, see, go, press, confirm, shot } = await open(ana);
  await see("Locked: your changes will wait for a curator");
  await cell(0, 2).click();
  await type("5{Enter}");
  await shot("locked");
  await go("Changes");
  await see("Locked: your changes will wait", page.locator(".diff"));
  await press("Discard all");
  await confirm("Discard");
  await go("History");
  await page.getByRole("button", { name: /^Ones/ }).click();
  await see("Ones", page.locator("h2"));
  await press("Undo…");
  await see("The undoing will wait for a curator");
  await confirm("Undo it");
  await see("part of this will wait for a curator");
});

test("a slip in the curator's own address is asked about, in the rules and in her name", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ines", numbered(1));
  run(dir, "config", "user.email", "ines@example.org");
  const { page, type, see, press, confirm, shot } = await open(dir, "#/review");
  await press("Change the rules…");
  await page.getByLabel("Curators").fill("ines@exmaple.org");
  await press("Save");
  await see("You would not be a curator");
  await shot("slip");
  await type("{Enter}"); // the focus is on Cancel
  await page.locator("dialog").nth(1).waitFor({ state: "detached" });
  assert.equal(run(dir, "rule", "curators").trim(), "");
  await page.getByLabel("Curators").fill("Ines@example.org, tom@example.org");
  await confirm("Save");
  await press("Ines");
  await page.getByLabel("Your email").fill("ines@example.com");
  await press("Save");
  await see("You would not be a curator");
  assert.equal(run(dir, "config", "user.email").trim(), "ines@example.org");
});

test("an undo that clashes names the values by when they stood", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("Ana", `${numbered(1)}; UPDATE t SET a = 10`);
  commit(dir, "UPDATE t SET a = 20", "Twenty");
  commit(dir, "UPDATE t SET a = 30", "Thirty");
  const { page, see, press, confirm, shot } = await open(dir, "#/history");
  await page.getByRole("button", { name: /^Twenty/ }).click();
  await see("Twenty", page.locator("h2"));
  await press("Undo…");
  await confirm("Undo it");
  await see("Undoing a commit");
  for (const [name, value] of [["That commit gave", "20"], ["Now", "30"], ["Before that commit", "10"]]) await see(value, page.getByRole("region", { name, exact: true }));
  await shot("undo-clash");
  assert.doesNotMatch(await page.locator("main").innerText(), /revert|incoming|merging/i);
});

test("an edit of a deleted row is called that, in the page's own words", async (t) => {
  const { database, share, open } = await rig(t);
  const ana = database("Ana", numbered(2));
  const [ben] = share(ana, "Ben");
  commit(ana, "DELETE FROM t WHERE id = 1; UPDATE t SET a = 1, b = 1");
  run(ana, "sync");
  commit(ben, "UPDATE t SET a = 2, b = 2");
  const { page, see, press, go } = await open(ben);
  await press("Sync");
  await see("Your edit of a deleted row waits for review");
  assert.doesNotMatch(await page.locator("body").innerText(), /Your new row|conflict/);
  await go("Rows that wait");
  await see("omeone else changed a too");
  assert.doesNotMatch(await page.locator("body").innerText(), /conflict/);
});

test("the SQL box outlasts a reload, and a message of spaces counts as none", async (t) => {
  const { database, open } = await rig(t);
  const dir = database("ana", numbered(1));
  run(dir, "sql", "UPDATE t SET a = 1");
  const { page, type, safety, press } = await open(dir, "#/sql");
  await page.getByLabel("SQL").fill("SELECT 1 + 1");
  await page.reload();
  assert.equal(await page.getByLabel("SQL").inputValue(), "SELECT 1 + 1");
  await press("Commit");
  await type("   {Enter}");
  await safety("Only on this laptop");
  assert.deepEqual(query(dir, "SELECT message FROM trail_log LIMIT 1"), ["Edit t"]);
});

test("a search of the clashes for a key finds that row alone", async (t) => {
  const { database, share, open } = await rig(t);
  const dir = database("Ana", numbered(220));
  for (const [n, laptop] of [dir, ...share(dir, "Ben")].entries()) {
    commit(laptop, `UPDATE t SET a = ${21 + n}`);
    run(laptop, "sync");
  }
  run(dir, "review");
  const { page, see } = await open(dir, "#/review");
  await see("220 clashes to settle", page.locator("h1"));
  await page.getByLabel("Search the clashes").fill("id 21");
  await page.locator(".clash").nth(1).waitFor({ state: "detached" });
  assert.equal(await page.locator(".clash header a").textContent(), "id 21");
});

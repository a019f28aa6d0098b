// A curator erases a row's private values from its details, and sees how far that has got.
import { test } from "node:test";
import { comesToHold, commit, rig, run } from "./rig.js";

/**
 * @param {Awaited<ReturnType<typeof rig>>} tools
 * @param {string} curators
 */
function owners(tools, curators) {
  const dir = tools.database("Carla", "CREATE TABLE t (id INTEGER PRIMARY KEY, farm TEXT)");
  run(dir, "config", "user.email", "carla@example.org");
  run(dir, "rule", "curators", curators);
  run(dir, "commit", "-m", "Curators");
  run(dir, "readers", "add", "office", "carla@example.org", "--spare", `${dir}.spare`);
  commit(dir, "ALTER TABLE t ADD COLUMN phone PRIVATE(office); INSERT INTO t VALUES (1, 'Low', '07700 900111'), (3, 'Mill', '07700 900333')");
  return dir;
}

const phones = "SELECT ifnull(reveal(phone), '-') FROM t";

/** @param {Awaited<ReturnType<Awaited<ReturnType<typeof rig>>["open"]>>} tab */
async function openDialog({ page, cell, type, see, press }) {
  await see("07700 900111");
  await cell(0, 2).click();
  await type(" ");
  await press("Erase…");
  await see("To destroy: 1 private value");
  await page.getByLabel("Why").fill("Request 17");
}

test("a value that another row shares is asked about, and then erased", async (t) => {
  const tools = await rig(t);
  const dir = owners(tools, "carla@example.org");
  commit(dir, "INSERT INTO t SELECT 2, 'High', phone FROM t WHERE id = 1");
  const tab = await tools.open(dir);
  await openDialog(tab);
  await tab.see("t, id = 2");
  await tab.page.getByLabel("1 value that other rows have had too").selectOption("erase");
  await tab.page.locator("dialog .stack:not([aria-busy])").waitFor();
  await tab.page.locator("dialog").getByRole("button", { name: "Erase" }).click();
  await tab.see("The values are erased.");
  await comesToHold(dir, phones, ["-", "-", "07700 900333"]);
  await tab.cell(0, 2).filter({ hasNotText: "07700" }).waitFor();
});

test("a request waits for the second curator, and can be withdrawn", async (t) => {
  const tools = await rig(t);
  const dir = owners(tools, "carla@example.org,dev@example.org");
  run(dir, "remote", "add", "origin", tools.folder("host"));
  run(dir, "sync");
  const tab = await tools.open(dir);
  await openDialog(tab);
  await tab.see("only hidden until dev@example.org confirms");
  await tab.page.locator("dialog").getByRole("button", { name: "Erase" }).click();
  await tab.see("The values are hidden");
  await comesToHold(dir, phones, ["-", "07700 900333"]);
  await tab.go("Members");
  await tab.press("Erasures…");
  await tab.see("Request 17");
  await tab.press("Withdraw…");
  await tab.page.locator("dialog").getByRole("button", { name: "Withdraw", exact: true }).click();
  await comesToHold(dir, phones, ["07700 900111", "07700 900333"]);
});

// Somebody types, pastes, undoes and opens dialogs at random while a colleague's syncs arrive. TYPING_SEED picks another story.
import assert from "node:assert/strict";
import { test } from "node:test";
import { comesToHold, commit, query, rig, run } from "./rig.js";

const [height, width] = [8, 3];
const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER, bens COUNTER DEFAULT 0);
  WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < ${height}) INSERT INTO t (id) SELECT n FROM s`;

for (const first of process.env.TYPING_SEED ? [Number(process.env.TYPING_SEED)] : [1, 2]) {
  test(`the table ends as it was typed, with the seed ${first}`, async (t) => {
    const { database, share, open } = await rig(t);
    const dir = database("Ana", schema);
    const [ben] = share(dir, "Ben");
    const { page, cell, type, paste, saved, see } = await open(dir);
    let seed = first * 7919;
    /** @param {number} n */
    const random = (n) => (seed = (seed * 48271) % 2147483647) % n;
    let calls = 0;
    await page.route("**/api/*", (route) => setTimeout(() => route.continue().catch(() => {}), (calls++ * 37) % 60));
    const closed = () => page.locator("dialog").waitFor({ state: "detached" });

    /** The columns a, b and c of the first rows, and after them of those that are added. No value is typed twice. */
    let model = Array.from({ length: height }, () => Array(width).fill(""));
    /** @type {string[][][]} */
    const past = [];
    let values = 0;
    let bens = 0;
    const fresh = () => String(++values);
    const newStep = () => past.push(structuredClone(model));

    /** @type {(r: number, c: number) => Promise<void>} */
    const goTo = (r, c) => type(`{Control+Home}${"{ArrowDown}".repeat(r)}${"{ArrowRight}".repeat(c + 1)}`);
    /** @type {(r: number, c: number) => string} */
    function put(r, c) {
      newStep();
      return (model[r][c] = fresh());
    }

    async function sync() {
      commit(ben, `UPDATE t SET bens = bens + 1 WHERE id = ${1 + random(height)}`);
      run(ben, "sync");
      bens++;
      const ended = page.waitForResponse("**/api/sync");
      await type("{Control+Shift+s}Sync{Enter}");
      await ended;
    }

    /** What may come between two cells, and must leave the selection where it is. */
    const interruptions = [
      async () => {},
      async () => {
        await type("{Control+s}Commit{Enter}");
        await closed();
      },
      async () => {
        await type("{Control+s}");
        await see("Commit your changes");
        await type("{Escape}");
        await closed();
      },
      sync,
    ];
    const interrupt = () => interruptions[random(interruptions.length)]();

    const deeds = [
      async function typeDown() {
        const [r, c] = [random(height - 2), random(width)];
        await goTo(r, c);
        await type(`${put(r, c)}{Enter}`);
        await interrupt();
        await type(`${put(r + 1, c)}{Enter}`);
      },
      async function typeAcross() {
        const r = random(height - 2);
        await goTo(r, 0);
        await type(`${put(r, 0)}{Tab}`);
        await interrupt();
        await type(`${put(r, 1)}{Enter}{Backspace}${put(r + 1, 0)}{Enter}`);
      },
      async function pasteBlock() {
        const [r, c] = [random(height - 1), random(width - 1)];
        await goTo(r, c);
        newStep();
        const block = [r, r + 1].map((row) => [c, c + 1].map((column) => (model[row][column] = fresh())));
        await paste(block.map((row) => `${row.join("\t")}\n`).join(""));
      },
      async function addRow() {
        newStep();
        const row = [fresh(), fresh(), fresh()];
        model.push(row);
        await type(`{Control+Enter}${row.join("{Tab}")}{Enter}`);
      },
      async function mistype() {
        const [r, c] = [random(height - 1), random(width)];
        await goTo(r, c);
        await type(`1o{Enter}{ArrowUp}${put(r, c)}{Enter}`);
        past.length = 0; // an undo would show the mistake again
      },
      async function undo() {
        const before = past.pop();
        if (!before) return;
        model = before;
        await type("{Control+z}");
      },
    ];

    await cell(0, 1).click();
    for (let n = 0; n < 40; n++) await deeds[random(deeds.length)]();
    await saved();
    const rows = model.map((row) => row.join());
    await comesToHold(dir, `SELECT a, b, c FROM t WHERE id BETWEEN 1 AND ${height}`, rows.slice(0, height));
    await comesToHold(dir, `SELECT a, b, c FROM t WHERE id NOT BETWEEN 1 AND ${height} ORDER BY a`, rows.slice(height));
    assert.deepEqual(query(dir, "SELECT sum(bens) FROM t"), [String(bens)]);
    assert.equal(await page.locator(".refused form").count(), 0);
  });
}

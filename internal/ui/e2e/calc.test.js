// Blocks go to and from a real spreadsheet, LibreOffice Calc, through the clipboard of a real display.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { comesToHold, query, rig } from "./rig.js";

const table = "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT, day DATE, grams REAL, sure BOOLEAN, note TEXT)";

/**
 * Starts a display with a browser and Calc on it.
 * @param {import("node:test").TestContext} t
 */
async function desktop(t) {
  const display = spawn("Xvfb", ["-displayfd", "1", "-nolisten", "tcp", "-terminate", "5", "-screen", "0", "1400x1000x24"], { stdio: ["ignore", "pipe", "ignore"] });
  const [number] = await once(createInterface(display.stdout), "line");
  const env = { ...process.env, DISPLAY: `:${number}` };
  const tools = await rig(t, { headless: false, env });
  // Debian's own Python is the one that has LibreOffice's module.
  const calc = spawn("/usr/bin/python3", [fileURLToPath(new URL("calc.py", import.meta.url)), tools.folder("calc")], { env, stdio: ["pipe", "pipe", "inherit"] });
  const ended = once(calc, "exit");
  const answers = createInterface(calc.stdout)[Symbol.asyncIterator]();
  tools.atEnd(async () => {
    calc.stdin.end();
    await Promise.race([ended, setTimeout(20_000, null, { ref: false })]);
    display.kill(); // which also ends a Calc that hangs
  });

  /** @param {object} request */
  async function ask(request) {
    calc.stdin.write(`${JSON.stringify(request)}\n`);
    return JSON.parse((await answers.next()).value);
  }
  return { ...tools, ask };
}

test("cells that Calc copied are pasted as it showed them, and come back to it as they are stored", { timeout: 180_000 }, async (t) => {
  const { database, open, ask } = await desktop(t);
  const dir = database("ana", table);
  const { page, cell, type, inGrid, see, kept } = await open(dir);
  await inGrid();
  await ask({
    copy: [
      [["1", "0"], ["007", "@"], ["46053", "DD/MM/YYYY"], ["1234.5", "#,##0.00"], ["1", "BOOLEAN"], ['two\nlines, "quoted"', "@"]],
      [["2", "0"], ["=1+1", "@"], ["46143", "D-MMM-YY"], ["-0.25", "General"], ["0", "BOOLEAN"], ['5" étang 🐟', "@"]],
      [["3", "0"], ["1-2", "@"], ["46115", "DD/MM/YYYY"], ["", "General"], ["", "General"], ["", "General"]],
    ],
  });
  await page.locator("tfoot td").first().click();
  await type("{Control+v}");
  await comesToHold(dir, "SELECT id, '<' || code, day, grams, sure + 0 FROM t", ["1,<007,2026-01-31,1234.5,1", "2,<=1+1,2026-05-01,-0.25,0", "3,<1-2,2026-04-03,,"]);
  assert.deepEqual(query(dir, `SELECT id FROM t WHERE note IN ('two' || char(10) || 'lines, "quoted"', '5" étang 🐟')`), ["1", "2"]);

  await kept(); // until the page has the program's answer, it copies the cells as they were pasted
  await cell(0, 0).click();
  await type("{Control+a}{Control+c}");
  await see("Copied 18 cells");
  assert.deepEqual(await ask({ paste: true }), [
    ["value 1", "text 007", "value 2026-01-31", "value 1234.5", "value 1", 'text two\nlines, "quoted"'],
    ["value 2", "text =1+1", "value 2026-05-01", "value -0.25", "value 0", 'text 5" étang 🐟'],
    ["value 3", "text 1-2", "value 2026-04-03", "empty", "empty", "empty"],
  ]);

  await ask({ copy: [[["one cell\nof two lines", "@"]]] });
  await cell(0, 5).click();
  await type("{Control+v}{Enter}");
  await comesToHold(dir, "SELECT id, replace(replace(note, char(10), '¶'), '\"', '*') FROM t", ["1,one cell¶of two lines", "2,5* étang 🐟", "3,"]);
});

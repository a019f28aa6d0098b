// Runs the real program and a real browser. TABLETRAIL names the program; CHROMIUM the browser, if it is not on PATH.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const program = process.env.TABLETRAIL;
assert.ok(program, "set TABLETRAIL to the built program, or run .ci/browser");
const env = { ...process.env, TABLETRAIL_AUTHOR: "" };

function findBrowser() {
  const found = process.env.CHROMIUM ?? process.env.PATH.split(delimiter).map((dir) => join(dir, "chromium")).find(existsSync);
  assert.ok(found, "chromium is not on PATH");
  return found;
}

/** Runs a command in a folder. Exit code 3, for a clash, is no failure. */
export function run(dir, ...args) {
  try {
    return execFileSync(program, ["-C", dir, ...args], { env, encoding: "utf8", stdio: "pipe" });
  } catch (error) {
    if (error.status === 3) return error.stdout;
    throw error;
  }
}

/** Returns a query's rows as lines of CSV. */
export const query = (dir, sql) => run(dir, "sql", "--format", "csv", sql).trimEnd().split("\n").slice(1);

/** Gives a test a folder and a browser. It fails if a page throws, breaks its policy, opens an alert or asks another host. */
export async function rig(t) {
  const root = mkdtempSync(join(tmpdir(), "tabletrail-page-"));
  const flags = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
  const browser = await chromium.launch({ executablePath: findBrowser(), args: flags });
  const [servers, faults] = [[], []];
  t.after(async () => {
    await browser.close();
    await Promise.all(servers.map((stop) => stop()));
    rmSync(root, { recursive: true });
    assert.deepEqual(faults, []);
  });

  function folder(name) {
    mkdirSync(join(root, name), { recursive: true });
    return join(root, name);
  }

  /** Makes a database with one commit. */
  function database(name, sql) {
    const dir = folder(name);
    run(dir, "init");
    run(dir, "config", "user.name", name);
    run(dir, "sql", sql);
    run(dir, "commit", "-m", "Start");
    return dir;
  }

  /** Starts 'tabletrail ui' in a folder, and opens its page. */
  async function open(dir, hash = "", options = {}) {
    const server = spawn(program, ["-C", dir, "ui", "--no-browser"], { env, stdio: ["ignore", "pipe", "ignore"] });
    const ended = once(server, "exit");
    const stop = () => (server.kill("SIGINT"), ended);
    servers.push(stop);
    const [url] = await once(createInterface(server.stdout), "line");
    const page = await browser.newPage({ viewport: { width: 1280, height: 800 }, ...options });
    page.setDefaultTimeout(20_000);
    page.on("pageerror", (error) => faults.push(error.stack));
    page.on("dialog", (dialog) => (faults.push(`alert: ${dialog.message()}`), dialog.dismiss()));
    page.on("request", (request) => request.url().replace(/^blob:/, "").startsWith(new URL(url).origin) || faults.push(`request: ${request.url()}`));
    page.on("console", (message) => message.type() === "error" && !message.text().startsWith("Failed to load resource") && faults.push(message.text()));
    await page.goto(url + hash);
    return Object.assign(helpers(page), { stop });
  }
  return { root, folder, database, open };
}

function helpers(page) {
  const press = (name, within = page) => within.getByRole("button", { name, exact: true }).click();
  const cell = (row, column) => page.locator(".editable tbody tr").nth(row).locator("td").nth(column);
  return {
    page, press, cell,
    see: (text, within = page) => within.getByText(text).filter({ visible: true }).first().waitFor(),
    go: (name) => page.locator(".sidebar").getByRole("link", { name }).first().click(),
    safety: (answer) => page.locator(".safety").getByText(answer, { exact: true }).waitFor(),
    /** Presses a button of the open dialog, and waits for that to close. */
    async confirm(name) {
      const dialog = await page.locator("dialog").elementHandle();
      await press(name, page.locator("dialog"));
      await dialog.waitForElementState("hidden");
    },
    async edit(row, column, text) {
      await cell(row, column).dblclick();
      await page.locator(".editor").getByLabel(/^Value of/).fill(text);
      await page.keyboard.press("Enter");
      await page.locator(".editor").waitFor({ state: "detached" });
    },
    /** Saves a picture if SCREENSHOTS names a folder. */
    shot: (name) => process.env.SCREENSHOTS && page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) }),
  };
}

// Starts the browser that TEST_BROWSER names: chromium, which is the default, or firefox.
// CHROMIUM and FIREFOX name their programs, if those are not on PATH.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { test } from "node:test";
import { chromium, firefox } from "playwright-core";

export const isFirefox = process.env.TEST_BROWSER === "firefox";

/** @param {string[]} names */
function onPath(...names) {
  const found = process.env.PATH?.split(delimiter).flatMap((dir) => names.map((name) => join(dir, name))).find(existsSync);
  assert.ok(found, `${names[0]} is not on PATH`);
  return found;
}

/** @param {Pick<import("playwright-core").LaunchOptions, "headless" | "env">} [options] */
export function launch(options) {
  if (isFirefox) {
    // This channel drives a stock Firefox, through WebDriver BiDi.
    // The preferences let a test use the clipboard unasked, and keep the list of downloads from taking the focus.
    const firefoxUserPrefs = { "dom.events.testing.asyncClipboard": true, "browser.download.alwaysOpenPanel": false, "browser.download.panel.shown": true };
    return firefox.launch({ channel: "moz-firefox", executablePath: process.env.FIREFOX ?? onPath("firefox-esr", "firefox"), firefoxUserPrefs, ...options });
  }
  const args = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
  return chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath("chromium"), args, ...options });
}

export const pageOptions = { viewport: { width: 1280, height: 800 }, permissions: isFirefox ? [] : ["clipboard-read", "clipboard-write"] };

/** Declares a test that needs Chromium's own protocol, which alone can act as an input method or another keyboard. */
export const inChromium = isFirefox ? test.skip : test;

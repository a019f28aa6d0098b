// Opening a FILE cell, which fetches its file if this laptop lacks it.
import { call, kindOf, wasAborted } from "../api.js";
import { tell } from "../dialog.js";
import { button, fill, h } from "../dom.js";
import { count, sentence, showCell, visible } from "../format.js";
import { icon } from "../icons.js";
import { fileOf, pictureAddress, redrawThumbnails, sizeText } from "./cell.js";

/** @type {Promise<unknown>} Files are fetched one at a time, which leaves the browser's connections to other calls. */
let queue = Promise.resolve();

/**
 * @param {Attached} file
 * @param {() => boolean} isWanted is asked when its turn has come
 */
function fetchInTurn(file, isWanted) {
  const fetching = queue.then(() => (isWanted() ? fetchNow(file) : undefined));
  queue = fetching.catch(() => {});
  return fetching;
}

/**
 * @param {Attached} file
 * @param {AbortSignal} [signal]
 */
async function fetchNow(file, signal) {
  const fetched = await call("fetch-file", file, signal);
  redrawThumbnails(file);
  return fetched;
}

/**
 * Shows a file at its full size if it is a picture, with a link that saves it, or says why it can't be had.
 * @param {Attached} file
 * @param {(element: HTMLElement) => Promise<{picture: boolean} | undefined>} fetchFor
 */
function preview(file, fetchFor) {
  const element = h("figure", "opened", h("p", { className: "muted", role: "status" }, `Getting ${sizeText(file.size)}…`));
  const save = h("a", { href: `save/${file.sha256}/${file.size}?${new URLSearchParams({ name: file.name })}`, className: "button small" }, icon("export"), "Save");
  save.setAttribute("download", "");
  async function load() {
    try {
      const picture = (await fetchFor(element))?.picture;
      fill(element, picture ? h("img", { src: pictureAddress(file), alt: visible(file.name) }) : h("p", "muted", "This is no picture. Save it to open it."), save);
    } catch (error) {
      if (!wasAborted(error)) fill(element, h("p", { className: "problem", role: "alert" }, sentence(error)), button("Try again", load, "small"));
    }
  }
  load();
  return element;
}

/**
 * Is showCell, but also opens the file of a FILE cell.
 * @param {Cell} cell
 * @param {string} type
 * @returns {Child}
 */
export function showOpened(cell, type) {
  const file = type === "FILE" && fileOf(cell);
  return [showCell(cell, type), file && preview(file, (element) => fetchInTurn(file, () => element.isConnected))];
}

/**
 * Opens a file in a dialog.
 * @param {Attached} file
 * @param {() => void} replace
 */
export function openFile(file, replace) {
  const closing = new AbortController();
  const shown = preview(file, () => fetchNow(file, closing.signal));
  const close = tell(visible(file.name), [shown, h("div", "row", button("Replace…", () => {
    close();
    replace();
  }, "small"))]);
  const dialog = shown.closest("dialog");
  dialog?.classList.add("wide");
  dialog?.addEventListener("close", () => closing.abort());
}

/**
 * Fetches the files of some rows, and says how far it has come.
 * @param {RowsPage} page
 * @param {(text: string) => void} say
 * @param {AbortSignal} signal
 */
export async function fetchListed({ columns, rows }, say, signal) {
  const files = rows.flatMap((row) => row.cells.flatMap((cell, c) => (columns[c].type === "FILE" && fileOf(cell)) || []));
  /** @type {unknown[]} */
  const failures = [];
  for (const [n, file] of files.entries()) {
    say(`Fetching file ${n + 1} of ${files.length}…`);
    try {
      await fetchNow(file, signal);
    } catch (error) {
      if (kindOf(error) || wasAborted(error)) {
        say("");
        throw error;
      }
      failures.push(error);
    }
  }
  const left = failures.length > 0 ? ` ${count(failures.length, "file")} couldn't be fetched: ${sentence(failures[0])}` : "";
  const here = await call("files-here", { files }, signal);
  const dropped = files.length - failures.length - here;
  say(`On this laptop: ${count(here, "file")} of these rows.${dropped > 0 ? ` The cache has no room for ${count(dropped, "other")}.` : ""}${left}`);
}

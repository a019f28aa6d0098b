// Turns values into what people read.
import { fileOf, showFile } from "./attached/cell.js";
import { h } from "./dom.js";

/** @param {number} n */
export const number = (n) => n.toLocaleString("en");

/** @param {number} n */
export const brief = (n) => n.toLocaleString("en", { notation: "compact" });

/**
 * @param {number} n
 * @param {string} noun
 */
export const count = (n, noun, plural = noun + "s") => `${number(n)} ${n === 1 ? noun : plural}`;

/** @param {number} n */
export const clashes = (n) => count(n, "clash", "clashes");

/** @param {string} author as in "Name <mail>" */
export const person = (author) => visible(author.replace(/\s*<[^<>]*>$/, "") || author);

/** @param {string[]} authors of whom some may be the same */
export const people = (authors) => new Intl.ListFormat("en-GB").format(new Set(authors.map(person)));

/** @param {string} message */
export const subject = (message) => visible(message.split("\n")[0]);

/** @param {string} date in RFC 3339 */
export const when = (date) => new Date(date).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "short" });

/** @param {{author: string, date: string, unproved?: boolean}} entry */
export const byline = (entry) => h("span", { className: "byline", title: entry.author }, `${person(entry.author)}${entry.unproved ? " (unproved)" : ""} · ${when(entry.date)}`);

/** @param {string} type */
export const isNumber = (type) => /^(INTEGER|COUNTER|REAL|DECIMAL)/.test(plainType(type));

/** @param {string} type */
export const isText = (type) => /^(TEXT|VARCHAR)/.test(plainType(type));

/**
 * Returns the type of the values that a private column hides, and any other as it is.
 * @param {string} type
 */
export const plainType = (type) => (/^PRIVATE/.test(type) ? /, (.+)\)$/.exec(type)?.[1] ?? "TEXT" : type);

/**
 * Reports whether a cell is a private one that this laptop can't read.
 * @param {Cell | undefined} cell
 */
export const isSealed = (cell) => /^sealed:\w+:[\da-f]{16}\w*:/.test(cell ?? "");

/**
 * Spells out the characters that can't be seen, or that would reorder their neighbours. Line ends and tabs stay.
 * @param {string} text
 */
export function visible(text) {
  return text.replace(/(?![\n\t]|\r\n)[\p{Cc}\p{Bidi_Control}\u200b\ufeff]/gu, (c) => `‹U+${c.charCodeAt(0).toString(16).toUpperCase().padStart(4, "0")}›`);
}

/**
 * Shows a cell so that NULL, empty text and spaces at either end can be told apart.
 * @param {Cell} cell
 * @param {string} type
 * @returns {Child}
 */
export function showCell(cell, type) {
  if (cell === null) return h("span", { className: "null", title: "No value (NULL)", "aria-label": "no value" });
  if (cell === "") return h("span", { className: "blank", title: "Empty text", "aria-label": "empty text" });
  if (isSealed(cell)) return h("span", { className: "sealed", title: `Only the readers of ${cell.split(":")[1]} can see this`, "aria-label": "private" });
  if (plainType(type) === "BOOLEAN" && /^[01]$/.test(cell)) return cell === "1" ? "yes" : "no";
  const file = type === "FILE" && fileOf(cell);
  if (file) return showFile(file);
  const text = visible(cell);
  const start = text.length - text.trimStart().length;
  const end = Math.max(start, text.trimEnd().length);
  /** @param {string} spaces */
  const mark = (spaces) => spaces && h("span", { className: "spaces", title: "Spaces" }, spaces);
  return [mark(text.slice(0, start)), text.slice(start, end), mark(text.slice(end))];
}

/**
 * Shows a cell that may refer to another row, whose title then stands beside it. A long ID gives way to that.
 * @param {Cell} cell
 * @param {string} type
 * @param {string | undefined} title
 * @returns {Child}
 */
export function showTitled(cell, type, title) {
  if (!title || cell === null) return showCell(cell, type);
  if (cell.length >= 15) return [visible(title), h("small", { title: cell }, `${visible(cell.slice(0, 6))}…`)];
  return [h("small", "id", showCell(cell, type)), visible(title)];
}

/**
 * Returns the columns with those that have titles as text, so that they line up on the left.
 * @param {Column[]} columns
 * @param {{titles?: ByPosition}[]} rows
 */
export const aligned = (columns, rows) => columns.map((c, i) => (isNumber(c.type) && rows.some((row) => row.titles?.[i]) ? { ...c, type: "TEXT" } : c));

/** @param {{added: number, changed: number, deleted: number}} counts */
export function showCounts(counts) {
  return /** @type {const} */ (["added", "changed", "deleted"]).map((kind) => counts[kind] > 0 && h("span", `chip ${kind}`, `${number(counts[kind])} ${kind}`));
}

/** @param {unknown} error */
export function sentence(error) {
  const text = error instanceof Error ? error.message : String(error);
  // A message that starts with a column's name keeps its spelling.
  return visible(/^[a-z]+ [a-z]/.test(text) ? text[0].toUpperCase() + text.slice(1) : text);
}

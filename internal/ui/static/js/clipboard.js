// Blocks of cells as spreadsheets exchange them: tabs between cells, a line for each row, and quotes around a cell that holds either.
import { isNumber, plainType } from "./format.js";
import { Refusal } from "./refusal.js";

const quotedCell = /"((?:[^"]|"")*)"(?=\t|\r?\n|\r|$)/y;
const plainCell = /[^\t\r\n]*/y;

/**
 * Reads a block. A blank cell has no value, and "" is empty text. Other quotes are text, unless the cell needed them.
 * @param {string} text
 * @param {RegExp} [separators] those that end a cell even between quotes
 * @returns {Cell[][]}
 */
export function readBlock(text, separators) {
  /** @type {Cell[][]} */
  const rows = [[]];
  for (let at = 0; ; ) {
    quotedCell.lastIndex = plainCell.lastIndex = at;
    const quoted = quotedCell.exec(text);
    const needed = quoted && (quoted[1] === "" || /["\t\r\n]/.test(quoted[1])) && !separators?.test(quoted[1]);
    const spelled = needed ? quoted[0] : plainCell.exec(text)?.[0] ?? "";
    rows[rows.length - 1].push(needed ? quoted[1].replaceAll('""', '"') : spelled || null);
    at += spelled.length;
    const separator = text.startsWith("\r\n", at) ? "\r\n" : text.charAt(at);
    at += separator.length;
    if (separator === "\t") continue;
    if (at >= text.length) return rows;
    rows.push([]);
  }
}

/** @param {Cell[][]} block */
const isEven = (block) => block.every((cells) => cells.length === block[0].length);

/**
 * Chooses between two readings of the tabs that stand between quotes.
 * @param {Cell[][]} joined has them as text
 * @param {Cell[][]} parted has them between cells
 * @param {string} html
 */
function byWidth(joined, parted, html) {
  const cells = html.match(/<t[dh][\s>]/gi)?.length;
  if ([parted.flat().length, cells].includes(joined.flat().length)) return joined;
  if (cells === parted.flat().length) return parted;
  if (isEven(joined) !== isEven(parted)) return isEven(joined) ? joined : parted;
  throw new Refusal("Nothing was pasted: a tab stands between quotes, so that may be one cell or several. Take the quotes out, or paste that cell by itself after F2.");
}

/**
 * Reads a block in which one cell may begin with a quote and a later one end with one, as in 12" for inches. That looks like
 * a single cell of several lines. The table that a spreadsheet copies along tells which it is, and so do rows of unequal width.
 * @param {string} text
 * @param {string} html
 */
function readUnmistaken(text, html) {
  const [quoted, lines] = [readBlock(text), readBlock(text, /[\r\n]/)];
  // Two ditto marks look like quotes around the cells between them.
  if (quoted.flat().some((value) => /^[\t\r\n]([^]*[\t\r\n])?$/.test(value ?? ""))) {
    throw new Refusal('Nothing was pasted: some cells seem to hold only a ditto mark ("). Write their values out, and copy them again.');
  }
  const rows = html.match(/<tr[\s>]/gi)?.length;
  if (lines.length === quoted.length || rows === quoted.length) return byWidth(quoted, readBlock(text, /\t/), html);
  if (rows === lines.length) return byWidth(lines, readBlock(text, /[\t\r\n]/), html);
  if (!isEven(lines)) return quoted;
  throw new Refusal("Nothing was pasted: some lines stand between quotes, so they may be one cell or several rows. Take the quotes out, or paste that cell by itself after F2.");
}

/** @type {Record<string, string>} */
const entities = { quot: '"', amp: "&", lt: "<", gt: ">", "#39": "'" };

/**
 * Reads the block that was pasted. LibreOffice's text has spaces for a cell's line ends, or else no quotes around them,
 * so those are taken from its table.
 * @param {DataTransfer} pasted
 * @returns {Cell[][] | undefined}
 */
export function pastedBlock(pasted) {
  const [text, html] = [pasted.getData("text/plain"), pasted.getData("text/html")];
  if (!text) return /<td[\s>]/i.test(html) ? [[null]] : undefined; // an empty cell
  const block = readUnmistaken(text, html);
  if (!html.includes('content="LibreOffice')) return block;
  const table = html.split("<tr").slice(1).map((row) => [...row.matchAll(/<td[^>]*>([^]*?)<\/td>/g)]
    .map(([, cell]) => cell.replaceAll("<br>", "\n").replace(/<[^>]*>/g, "").replace(/&(quot|amp|lt|gt|#39);/g, (_, name) => entities[name])));
  if (table.flat().length === 1 && table[0][0].trim().includes("\n")) return [[table[0][0]]];
  return block.map((cells, r) => cells.map((cell, c) => (table[r]?.[c]?.replaceAll("\n", " ") === cell ? table[r][c] : cell)));
}

/** @param {Cell} cell */
const spell = (cell) => (cell === "" || /^"|[\t\r\n]/.test(cell ?? "") ? `"${cell?.replaceAll('"', '""')}"` : cell ?? "");

/** @param {Cell[][]} rows */
export const writeBlock = (rows) => rows.map((row) => row.map(spell).join("\t")).join("\n") + (rows.length > 1 ? "\n" : "");

/**
 * Spells a block as a table, which spreadsheets prefer. Its marks stop them from taking text for a formula, a date or a number.
 * @param {Cell[][]} rows
 * @param {string[]} types of the columns
 */
function asTable(rows, types) {
  /**
   * @param {Cell} cell
   * @param {number} i
   */
  function td(cell, i) {
    const text = (cell ?? "").replace(/[&<>"]/g, (c) => `&#${c.charCodeAt(0)};`).replace(/\r\n?|\n/g, '<br style="mso-data-placement:same-cell">');
    const isPlain = (!types[i] || isNumber(types[i]) || /^(DATE|BOOLEAN)/.test(plainType(types[i]))) && /^(-?(0|[1-9]\d{0,14})(\.\d+)?(e[+-]?\d+)?|\d{4}-\d\d-\d\d)?$/.test(text);
    const day = isPlain && types[i] === "DATE" ? (Date.parse(text) - Date.UTC(1899, 11, 30)) / 86_400_000 : 0;
    if (day > 0) return `<td sdval="${day}" sdnum="1033;1033;YYYY-MM-DD">${text}</td>`; // or LibreOffice takes it for text
    return isPlain ? `<td>${text}</td>` : `<td style='mso-number-format:"\\@";white-space:pre' sdnum="1033;0;@">${text}</td>`;
  }
  return `<meta charset="utf-8"><table>${rows.map((row) => `<tr>${row.map(td).join("")}</tr>`).join("")}</table>`;
}

/**
 * Puts a block on the clipboard. During a copy event, with the rows at hand, that is done before the next key.
 * @param {Cell[][] | Promise<Cell[][]>} rows
 * @param {string[]} types
 * @param {ClipboardEvent} [during]
 */
export async function copyBlock(rows, types, during) {
  const all = Array.isArray(rows) ? rows : await rows;
  /** @param {ClipboardEvent} event */
  function write(event) {
    event.preventDefault();
    event.stopPropagation();
    event.clipboardData?.setData("text/plain", writeBlock(all));
    event.clipboardData?.setData("text/html", asTable(all, types));
  }
  if (during && all === rows) return write(during);
  // navigator.clipboard would strip the table of its marks.
  addEventListener("copy", write, { capture: true });
  const done = document.execCommand("copy");
  removeEventListener("copy", write, { capture: true });
  if (!done) throw new Error("The browser didn't let that be copied. Try again.");
}

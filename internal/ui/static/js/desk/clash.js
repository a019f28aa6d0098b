// One clash, with its three versions side by side.
import { showOpened } from "../attached/open.js";
import { h, rowsAddress } from "../dom.js";
import { count, person, showCell, visible } from "../format.js";
import { now } from "../state.js";

/** @type {Side[]} */
export const sides = ["base", "ours", "theirs"];

/** @param {string} source */
export const isUndoing = (source) => /^revert [\da-z]+$/.test(source);

/**
 * Says what an open merge is of.
 * @param {string} source
 */
export const sourceName = (source) => (isUndoing(source) ? "Undoing a commit, whose cells have been changed since" : `Merging ${visible(source)}`);

/**
 * Returns what to call each side, which depends on what is being merged in.
 * @param {string} source
 * @param {boolean} settled whether the merge is over. It may then have been on anyone's laptop.
 * @returns {Record<Side, string>}
 */
export function sideNames(source, settled = false) {
  if (isUndoing(source)) return { base: "That commit gave", ours: settled ? "Changed later to" : "Now", theirs: "Before that commit" };
  // Later work is compared with the shared tables and all the work before it.
  const isFirst = !settled && now.status.merging[0] === source;
  if (/(^|\/)review\//.test(source)) return { base: "Before", ours: settled ? "Already there" : isFirst ? "Shared" : "As merged so far", theirs: "In review" };
  return { base: "Before", ours: settled ? "Already there" : "This laptop", theirs: "Incoming" };
}

/**
 * Reports whether NULL may stand for a missing row. The result of a settled constraint doesn't tell the two apart, nor does format 1.
 * @param {Clash | Decision} clash
 */
export const nullIsUnclear = (clash) => "by" in clash && clash.settable && ["unique", "foreign_key", "check", "not_null"].includes(clash.kind);

/** @param {Clash["key"]} key */
export const spellKey = (key) => key.map((part) => `${part.column} ${part.value}`).join(", ");

/**
 * Lists one side's rows of a tangle. Those that it didn't begin with are marked.
 * @param {TangledTable[][]} tangle
 * @param {number} n the side's position
 */
function tangledRows(tangle, n) {
  const spell = (/** @type {Clash["key"]} */ row) => visible(spellKey(row));
  const isAsBefore = (/** @type {string} */ table, /** @type {string} */ text) => tangle[0].some((t) => t.table === table && t.rows.some((row) => spell(row) === text));
  if (tangle[n].length === 0) return h("i", "muted", "None of these rows");
  return h("dl", "tangle", tangle[n].map(({ table, rows, more }) => [
    table && h("dt", {}, visible(table)), rows.map(spell).map((text) => h("dd", isAsBefore(table, text) ? "" : "changed", text)),
    more > 0 && h("dd", "muted", `and ${count(more, "more row")}`),
  ]));
}

/**
 * @param {Clash | Decision} clash
 * @param {number} n the side's position
 * @returns {Child}
 */
function version(clash, n) {
  const { lines, absent, kind, settable } = clash;
  const show = n > 0 && !("by" in clash) ? showOpened : showCell; // only the files that are to be chosen between are fetched
  if (clash.tangle) return tangledRows(clash.tangle, n);
  if (n === 0 && clash.no_one_base) return h("i", "muted", "No one earlier version is known");
  if (absent[n] && n === 1 && clash.overtaken && kind === "cell") return h("i", "muted", "Row deleted, or given another key");
  if (absent[n]) return h("i", "muted", kind === "schema" ? (n === 0 || absent[0] ? "Not there" : "Removed") : n === 0 || absent[0] ? "No such row" : "Row deleted");
  if (nullIsUnclear(clash) && lines[0].sides[n] === null) return h("i", "muted", "No such row, or no value");
  if (settable || lines.length === 1 && kind !== "cell") return h("div", settable ? "one" : "", show(lines[0].sides[n], lines[0].type));
  const compared = absent[0] ? 3 - n : 0;
  return h("dl", {}, lines.map(({ column, type, sides, absent: lacking }) => {
    const isSame = sides[n] === sides[compared];
    const value = lacking?.[n] ? h("i", "muted", "No such row") : (isSame ? showCell : show)(sides[n], type);
    return h("div", n > 0 && !absent[compared] && !isSame ? "changed" : "", h("dt", {}, visible(column)), h("dd", {}, value));
  }));
}

/**
 * @param {Clash | Decision} clash one without a source is about a row that a decision took along, and has no sides
 * @param {(side: Side) => Child} under what goes below each version
 * @param {Child} foot
 */
export function clashCard(clash, under, foot) {
  const names = sideNames(clash.source, "by" in clash);
  if (clash.from_file) names.ours = "In the table now";
  if (clash.revised || clash.overtaken) names.ours = "As decided so far";
  const authors = ["", clash.our_author, isUndoing(clash.source) ? "" : clash.their_author];
  const key = spellKey(clash.key);
  const row = clash.key.length > 0 && rowsAddress(clash.table, clash.key.map((part) => part.column), clash.key.map((part) => part.value));
  return h("article", "clash",
    h("header", {},
      h("h2", {}, visible(clash.table), clash.column && [h("span", "muted", " › "), visible(clash.column)]),
      clash.title && h("span", {}, visible(clash.title)), h("span", "spacer"),
      h("span", { className: "chip", title: clash.source }, isUndoing(clash.source) ? "It was changed after the commit that is undone" : clash.source ? clash.about || clash.kind : "It followed from another decision"),
      row && h("small", {}, h("a", { href: row, title: "Show the row" }, visible(key)))),
    clash.overtaken && h("p", "again", "Other work, a decision or an edit has changed this since. The middle version is what the table holds now."),
    clash.from_file && h("p", "again", `“Incoming” is what ${visible(clash.source)} has.`),
    clash.frozen && h("p", "again", "This row is frozen. Any version but the middle one changes it."),
    clash.turned_down && h("p", "again", "A curator turned down rows of that commit, so what it gave may never have been in the survey."),
    clash.in_doubt && h("p", "again", "The row that this belongs to was kept. Nothing says whether this one was deleted only along with that, or on purpose."),
    clash.included && h("p", "again", "You gave the middle value in place of a count that had this change in it."),
    clash.unopposed && h("p", "again", "An earlier decision left the middle version here, and this work changes it."),
    clash.revised && !clash.overtaken && !clash.unopposed && !clash.included && !clash.in_doubt && h("p", "again", clash.kind === "cell" || clash.kind === "delete"
      ? "More than two people changed this. An earlier decision gave the middle version, which this one differs from too."
      : "This follows from an earlier decision."),
    clash.source && h("div", "versions", sides.map((side, n) => h("section", { className: `version ${side}`, "aria-label": names[side] },
      h("h3", {}, names[side], authors[n] && h("span", { className: "author", title: authors[n] }, person(authors[n]))), version(clash, n), under(side)))),
    h("footer", {}, foot));
}

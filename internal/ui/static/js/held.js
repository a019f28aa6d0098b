// The rows that are saved on the host and wait there for review: which, whose, and why.
import { call, latest } from "./api.js";
import { showChanges } from "./diff.js";
import { address, button, fill, h, placeholder } from "./dom.js";
import { count, person, sentence, visible, when } from "./format.js";
import { openReview } from "./desk/waiting.js";
import { now } from "./state.js";

/**
 * Says in brief what waits, as in "Your change waits for review".
 * @param {HeldRow} row
 */
export function whatWaits({ own, author, kind, edited }) {
  const what = { added: edited ? "edit of a deleted row" : "new row", changed: "change", deleted: "deletion", "": "design" }[kind];
  return `${own ? "Your" : `${person(author)}'s`} ${what} waits for review`;
}

/**
 * @param {HeldRow[]} rows of one table, which wait for one reason
 * @param {HeldRows["columns"]} columns
 */
function group(rows, columns) {
  const [{ table, kind, reason, definition }] = rows;
  const shown = rows.filter((row) => row.old ?? row.new);
  return h("section", "diff",
    h("header", {}, h("a", { href: address("table", { name: table }) }, h("b", {}, visible(table))), h("span", "muted", sentence(reason))),
    kind ? showChanges({ table, columns: columns[table], rows: shown, more: false }) : h("p", "schema", visible(definition || "It would be removed.")));
}

/**
 * @param {HeldRow[]} rows of one branch and one author
 * @param {HeldRows["columns"]} columns
 * @param {boolean} maySettle
 */
function card(rows, columns, maySettle) {
  const [{ author, own, branch, since }] = rows;
  const groups = Map.groupBy(rows, (row) => JSON.stringify([row.table, row.reason, !row.kind]));

  async function settle() {
    const review = (await call("waiting", { fetch: false })).find((other) => other.branch === branch);
    if (!review || review.reviewed || await openReview([review])) location.hash = address("review");
  }
  return h("article", "card waiting",
    h("div", "row", h("div", {}, h("b", { title: author }, own ? "Your work" : person(author)), h("small", { title: branch }, `${count(rows.length, "row")} · since ${when(since)}`)),
      h("span", "spacer"), maySettle ? button(own ? "Settle it yourself" : "Review", settle) : h("small", {}, "A curator decides.")),
    [...groups.values()].map((some) => group(some, columns)));
}

/** @type {ViewMaker} */
export function heldView(params, signal) {
  const element = h("section", "page desk");
  const next = latest(signal);
  const table = params.get("table") ?? "";

  async function refresh() {
    const signal = next();
    const { rows, columns, more } = await call("held", { table }, signal);
    const branches = [...Map.groupBy(rows, (row) => JSON.stringify([row.branch, row.author])).values()].sort((a, b) => Number(b[0].own) - Number(a[0].own));
    fill(element,
      h("div", "toolbar", h("h1", {}, table ? `Rows of ${visible(table)} that wait` : "Rows that wait"), h("span", "spacer"),
        table && h("a", { className: "button", href: address("held") }, "All tables")),
      rows.length === 0
        ? placeholder("No rows wait", h("p", {}, "This is as of the last sync."))
        : h("p", "muted", "They are safe on the host, so don't type them in again. Each is shown as it would change the shared table, once it is settled."),
      branches.map((some) => card(some, columns, now.rules.may_review)),
      more && h("p", "muted", "Only the first rows of a large sync are shown. In SQL, trail_held has them all."));
  }
  return { element, refresh };
}

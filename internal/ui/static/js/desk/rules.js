// The survey's rules, and what people are told of them.
import { call } from "../api.js";
import { ask, toast } from "../dialog.js";
import { address, button, h, labelled, select } from "../dom.js";
import { count, person, visible, when } from "../format.js";
import { icon } from "../icons.js";
import { changing, now } from "../state.js";
import { checkRows, doubtedBy } from "./checks.js";

/** @param {string} list with commas between */
const spaced = (list) => list.replaceAll(",", ", ");

/** @param {string} list */
const items = (list) => list.toLowerCase().split(/\s*[,;]\s*/).map((item) => item.trim()).filter(Boolean);

/**
 * Returns the mail address of an author such as "Ines <ines@example.org>".
 * @param {string} author
 */
const addressOf = (author) => author.replace(/^.*<|>$/g, "").trim().toLowerCase();

/**
 * Reports whether a list of curators has an address, which is by default this laptop's.
 * @param {string} curators
 */
export const isCurator = (curators, address = now.author) => items(curators).map(addressOf).includes(addressOf(address));

/**
 * Asks first if a change leaves this laptop's author out of the curators, which a slip of the finger can do.
 * @param {string} address as it would be
 * @param {string} curators as they would be
 */
export async function agreesToStepDown(address, curators) {
  if (items(curators).length === 0 || isCurator(curators, address)) return true;
  const body = [
    h("p", {}, address ? ["Your address would be ", h("b", {}, visible(address)), "."] : "You would have no address.",
      " The curators would be ", h("b", {}, visible(items(curators).join(", "))), "."),
    h("p", {}, "Only they can review, or change the rules again. Check each letter: if none of them is a real person's address, nobody can."),
  ];
  return ask({ title: "You would not be a curator", body, confirm: "Save it anyway", look: "danger", action: () => true });
}

/**
 * Reports whether the rules lock a table. A lock holds only once a curator is named.
 * @param {string} table
 */
export const isLocked = (table) => Boolean(now.rules.locks[table]?.whole);

/** @param {string} table */
export const lockedColumns = (table) => now.rules.locks[table]?.columns ?? [];

/** Says whose changes a lock holds. */
export const whoWaits = () => (now.rules.may_review ? "others' changes wait for a curator" : "your changes will wait for a curator");

/**
 * Marks a table that is locked, or that may have a part which is.
 * @param {string} table
 */
export function lockChip(table) {
  const what = isLocked(table) ? "Locked" : "Where a lock shows";
  return Object.hasOwn(now.rules.locks, table) && h("span", "chip held", icon("lock"), `${what}: ${whoWaits()}`);
}

/** Warns of what the rules have against the work that has yet to be synced. */
export function heldCallout() {
  const { would_be_held: reasons, doubts } = now.status;
  if (now.rules.only_views) return h("p", "callout", "You are a viewer of this survey, so you can't commit. Drop any changes before you sync.");
  if (reasons) return h("p", "callout", `Part of your work will wait for a curator, since it ${visible(reasons.join("; ")).replace(/\.$/, "")}.`);
  return doubts?.map(({ check, rows, table }) => h("p", "callout", `${count(rows, "row")} of ${visible(table)}: ${doubtedBy(check)}`));
}

/** Names the submissions that a form server's downloads have had to pass over. */
export const passedOverCards = () => Object.entries(now.status.passed_over ?? {}).map(([source, keys]) =>
  h("p", "callout", `The source ${visible(source)} has ${count(keys.length, "submission")} that can't be imported: ${visible(keys.slice(0, 10).join(", "))}`));

/** @param {Rules} rules */
function askRules({ values, may_review }) {
  const fields = {
    curators: h("input", { value: spaced(values.curators), placeholder: "ines@example.org, tom@example.org" }),
    viewers: h("input", { value: spaced(values.viewers), placeholder: "dashboard@example.org" }),
    locked: h("input", { value: spaced(values.locked), placeholder: "species, visits.approved" }),
    frozen: h("input", { value: values.frozen.replace(/[\r\n]+/g, " "), placeholder: "visits WHERE approved" }),
    "most-rows": h("input", { value: values["most-rows"], inputMode: "numeric" }),
    hold: select([["rows", "Only the rows concerned"], ["backlog", "All of that sync"]], values.hold),
    names: select([["trusted", "Trusted: anybody can sign with any name"], ["proved", "Proved by each laptop's key"]], values.names),
  };
  const shown = new Map(Object.values(fields).map((field) => [field, field.value]));
  const changed = () => Object.entries(fields).filter(([, field]) => field.value !== shown.get(field)).map(([name, field]) => [name, field.value]);

  async function action() {
    const changes = Object.fromEntries(changed());
    if (may_review && "curators" in changes && !(await agreesToStepDown(/<(.*)>/.exec(now.author)?.[1] ?? "", changes.curators))) return false;
    return changing(call("set-rules", { values: changes, seen: values }));
  }
  return ask({
    title: "The survey's rules", confirm: "Save", action,
    body: [
      labelled("Curators", fields.curators, "Mail addresses. Once any is named, only they review, and others' changes to the tables' design wait for them."),
      labelled("Viewers", fields.viewers, "Mail addresses. Their laptops refuse to commit, and any work of theirs waits."),
      labelled("Locked tables and columns", fields.locked, "Others' changes to these wait for a curator. A lock holds only once a curator is named."),
      labelled("Frozen rows", fields.frozen, "Others' changes to the rows that match, and to all rows under them, wait for a curator. Put semicolons between several."),
      labelled("Most rows", fields["most-rows"], "A sync that deletes or overwrites more rows of one table waits for a curator, once one is named."),
      labelled("What a clash holds back", fields.hold),
      labelled("Names", fields.names, "Once they are proved, work waits unless it comes from a laptop that Members lists under its author."),
      h("p", may_review ? "muted" : "callout", may_review ? "Rules are committed and synced like any other change." : "You are not a curator, so a change here will wait for one."),
    ],
  });
}

/** @param {Rules} rules */
export function rulesCard(rules) {
  const { curators, viewers, locked, frozen, hold, "most-rows": most } = rules.values;
  const said = curators
    ? [`Curators: ${visible(spaced(curators))}. `, locked && `Locked: ${visible(spaced(locked))}. `, frozen && `Frozen: ${visible(frozen)}. `,
      `A sync may delete or overwrite ${count(Number(most), "row")} of a table.`]
    : ["No curator is named, so any laptop can empty or drop a table for everyone.", locked && ` The lock on ${visible(spaced(locked))} does nothing until one is.`,
      frozen && " No row is frozen until one is."];
  return h("section", { className: "card waiting", "aria-label": "Rules" },
    h("div", "row", h("div", {}, h("b", {}, "Rules"), h("small", {}, said, viewers && ` Viewers: ${visible(spaced(viewers))}.`, hold === "backlog" && " A clash holds back all of its sync.")),
      h("span", "spacer"), button("Change the rules…", () => askRules(rules), "quiet")),
    checkRows(rules));
}

/**
 * Tells someone who has just committed what a rule will hold, and reports whether to go on.
 * @param {string[] | undefined | null} reasons
 * @param {boolean} syncing whether a sync follows
 */
export async function warnIfHeld(reasons, syncing) {
  if (!reasons) return true;
  const body = [h("p", {}, `It ${visible(reasons.join("; "))}.`),
    now.watching ? h("p", {}, "This laptop syncs by itself, so it is being sent. If that is a mistake, tell a curator.")
      : h("p", {}, "If that is a mistake, take the commit back under ", h("a", { href: address("changes") }, "Changes"), " before you sync.")];
  const title = "Committed, but part of this will wait for a curator";
  if (syncing && !now.watching) return ask({ title, body, confirm: "Sync anyway", action: () => true, late: true });
  toast("note", h("b", {}, title), body);
  return true;
}

/** @param {Rejection} rejection */
export function rejectionCard({ head, why, what, commit: by }) {
  return h("article", "card waiting",
    h("p", {}, h("b", { title: by.author }, person(by.author)), ` turned down ${what ? `the part of your work that ${visible(what.join("; that "))}` : "your work"}: `, h("q", {}, visible(why))),
    h("small", {}, `${when(by.date)} · `, h("a", { href: address("history", { commit: head }) }, "See that work")));
}

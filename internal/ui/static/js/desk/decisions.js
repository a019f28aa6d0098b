// What curators decided.
import { call, latest } from "../api.js";
import { address, button, fill, h, placeholder, rowsAddress, select } from "../dom.js";
import { person, showCell, subject, visible, when } from "../format.js";
import { clashCard, nullIsUnclear, sideNames, sides, spellKey } from "./clash.js";
import { ruledAuthors, whatIsRuled } from "./ruled.js";
import { rejectionCard } from "./rules.js";

/**
 * Says under which key a person's own row is, after both rows were kept.
 * @param {Decision} decision
 */
function whereOwnIs({ mine, key, lines, table }) {
  const own = key.map(({ column }) => ({ column, value: mine && lines.find((line) => line.column === column)?.sides[sides.indexOf(mine)] || "" }));
  if (own.length === 0 || own.some(({ value }) => !value)) return undefined;
  const href = rowsAddress(table, own.map(({ column }) => column), own.map(({ value }) => value));
  return ["; yours is ", h("a", { href }, h("b", {}, visible(spellKey(own))))];
}

/**
 * Says what stood in the end, which need not be the side that was taken first.
 * @param {Decision} decision
 * @returns {Child}
 */
function outcome(decision) {
  const { take, mine, kept, fate, result, settable, lines, source } = decision;
  if (fate) return fate === "deleted" ? "deleted the row" : "brought the row back";
  if (take === "both") return ["kept both rows", whereOwnIs(decision)];
  /** @param {Cell} cell */
  const show = (cell) => h("b", {}, showCell(cell, lines[0].type));
  const stood = settable && !(result === null && nullIsUnclear(decision)) && [": ", show(result)];
  if (mine && kept[sides.indexOf(mine)]) return ["kept yours", stood];
  const winner = sides.findLast((_, n) => kept[n]);
  let how = take === "value" ? "gave another value" : "chose another value in the end";
  if (winner && source) how = `kept “${sideNames(source, true)[winner]}”`;
  if (take === "add") how = "added both up";
  if (take === "edit") how = "settled it by editing the tables";
  return [how, stood, mine && stood && ["; yours was ", show(lines[0].sides[sides.indexOf(mine)])]];
}

/** @param {Decision} decision about work that a rule held, or all of a branch */
function ruledDecisionCard(decision) {
  const { by, take, mine } = decision;
  const what = whatIsRuled(decision);
  return h("article", "card waiting",
    h("p", {}, h("b", { title: by.author }, person(by.author)), take === "ours" ? " turned down " : " accepted ",
      mine ? "your work" : `the work of ${ruledAuthors(decision)}`, what && `, which ${what}`, take === "ours" ? [": ", h("q", {}, subject(by.message).replace(/^Reject: /, ""))] : "."),
    h("small", {}, h("a", { href: address("history", { commit: by.commit }) }, when(by.date))));
}

/** @param {Decision} decision */
function decisionCard(decision) {
  const { by, mine, kept } = decision;
  if (decision.kind === "rule") return ruledDecisionCard(decision);
  const wasAddedTwice = decision.take === "both" && decision.absent[0];
  return clashCard(wasAddedTwice ? { ...decision, about: "Two people each added a row with this key" } : decision,
    (side) => h("div", "row", kept[sides.indexOf(side)] && h("span", "chip added", "Kept"), side === mine && h("span", "chip", "Yours")),
    h("p", {}, h("b", { title: by.author }, person(by.author)), " ", outcome(decision), " · ",
      h("a", { href: address("history", { commit: by.commit }) }, when(by.date))));
}

/** @type {ViewMaker} */
export function decisionsView(params, signal) {
  const mine = params.has("mine");
  const whose = select([["", "About everyone's work"], ["mine", "About my work"]], mine ? "mine" : "");
  whose.ariaLabel = "Whose work";
  whose.onchange = () => (location.hash = address("decisions", whose.value ? { mine: "yes" } : {}));
  const [rejected, list] = [h("div", "stack"), h("div", "stack")];
  const more = button("Show older decisions", () => load([...list.children]));
  const next = latest(signal);

  /** @param {Element[]} shown */
  async function load(shown) {
    const signal = next();
    const page = await call("decisions", { mine, skip: shown.length }, signal);
    if (mine) fill(rejected, (await call("rejections", {}, signal))?.map(rejectionCard));
    more.hidden = !page.more;
    fill(list, shown, page.decisions.map(decisionCard));
    if (!list.hasChildNodes() && !rejected.hasChildNodes()) fill(list, placeholder("No decisions yet", h("p", {}, "Each clash that is settled is kept here, with all its values and who decided.")));
  }
  more.hidden = true;
  return { element: h("section", "page desk", h("div", "toolbar", h("h1", {}, "Decisions"), h("span", "spacer"), whose), mine && rejected, list, more), refresh: () => load([]) };
}

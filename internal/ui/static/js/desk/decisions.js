// What curators decided.
import { call, latest } from "../api.js";
import { address, button, fill, h, placeholder, select } from "../dom.js";
import { person, showCell, when } from "../format.js";
import { clashCard, sideNames, sides } from "./clash.js";

/** @param {Decision} decision */
function decisionCard(decision) {
  const { by, take, mine, result, settable, lines } = decision;
  const taken = sides.find((side) => side === take);
  const said = taken ? (taken === mine ? "kept yours" : `kept “${sideNames(decision.source)[taken]}”`) : take === "value" ? "gave another value" : "settled it by editing the tables";
  return clashCard(decision,
    (side) => h("div", "row", side === taken && h("span", "chip added", "Kept"), side === mine && h("span", "chip", "Yours")),
    h("p", {}, h("b", { title: by.author }, person(by.author)), ` ${said}`, settable && [": ", h("b", {}, showCell(result, lines[0].type))], " · ",
      h("a", { href: address("history", { commit: by.commit }) }, when(by.date))));
}

/** @type {ViewMaker} */
export function decisionsView(params, signal) {
  const mine = params.has("mine");
  const whose = select([["", "About everyone's work"], ["mine", "About my work"]], mine ? "mine" : "");
  whose.ariaLabel = "Whose work";
  whose.onchange = () => (location.hash = address("decisions", whose.value ? { mine: "yes" } : {}));
  const list = h("div", "stack");
  const more = button("Show older decisions", () => load([...list.children]));
  const next = latest(signal);

  /** @param {Element[]} shown */
  async function load(shown) {
    const page = await call("decisions", { mine, skip: shown.length }, next());
    more.hidden = !page.more;
    fill(list, shown, page.decisions.map(decisionCard));
    if (!list.hasChildNodes()) fill(list, placeholder("No decisions yet", h("p", {}, "Each clash that is settled is kept here, with all its values and who decided.")));
  }
  more.hidden = true;
  return { element: h("section", "page desk", h("div", "toolbar", h("h1", {}, "Decisions"), h("span", "spacer"), whose), list, more), refresh: () => load([]) };
}

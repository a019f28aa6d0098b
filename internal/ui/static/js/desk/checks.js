// The checks, which warn of doubtful rows and hold them for a curator.
import { call } from "../api.js";
import { ask } from "../dialog.js";
import { button, h, labelled } from "../dom.js";
import { visible } from "../format.js";
import { changing } from "../state.js";

/**
 * Says what a check has against a row.
 * @param {Check} check
 */
export const doubtedBy = ({ name, why }) => visible(`Doubted by the check ${name}${why ? `: ${why}` : "."}`);

/**
 * @param {Rules} rules
 * @param {string} name
 * @param {string} text is empty to remove it
 */
const setCheck = (rules, name, text) => changing(call("set-rules", { values: { [`check/${name}`]: text }, seen: rules.values }));

/**
 * @param {Rules} rules
 * @param {Check} [check] the one to change
 */
function askCheck(rules, check) {
  const name = h("input", { value: check?.name ?? "", placeholder: "heavy", required: true, readOnly: Boolean(check) });
  const rows = h("textarea", { value: check?.rows ?? "", placeholder: "captures WHERE wgt > species.maxwgt", required: true });
  const why = h("input", { value: check?.why ?? "", placeholder: "Weigh it again" });
  function action() {
    const named = name.value.trim().toLowerCase();
    if (!check && rules.checks.some((other) => other.name === named)) throw new Error(`There is a check called ${named} already.`);
    return setCheck(rules, named, `${rows.value}\n-- ${why.value}`);
  }
  return ask({
    title: check ? "Change a check" : "Add a check", confirm: "Save", action,
    body: [
      labelled("Name", name),
      labelled("Doubtful rows", rows, "A table, WHERE, and a condition. That may read the row's parents too, as in visit.plot.open."),
      labelled("Reason", why, "Whoever writes such a row sees this. Once a curator is named, others' new and changed rows wait for one."),
    ],
  });
}

/**
 * @param {Rules} rules
 * @param {Check} check
 */
const askToRemove = (rules, { name }) => ask({
  title: `Remove the check ${visible(name)}?`, confirm: "Remove", look: "danger", action: () => setCheck(rules, name, ""),
  body: [h("p", {}, "The rows that it has held go on waiting.")],
});

/** @param {Rules} rules */
export const checkRows = (rules) => [
  rules.checks.map((check) => h("div", "row",
    h("div", {}, h("b", {}, `Check ${visible(check.name)}`),
      h("small", {}, visible(check.rows), check.why && `: ${visible(check.why)}`, check.problem && ` (It must be set again: ${visible(check.problem)}.)`)),
    h("span", "spacer"), button("Change…", () => askCheck(rules, check), "quiet"), button("Remove…", () => askToRemove(rules, check), "quiet"))),
  h("div", "row", h("span", "spacer"), button("Add a check…", () => askCheck(rules), "quiet")),
];

// Erasing the private values and photos that a row has had, and how far that has got.
import { call, kindOf, latest, stopWaiting } from "../api.js";
import { ask, tell, toast } from "../dialog.js";
import { button, fill, h, labelled, select } from "../dom.js";
import { count, visible, when } from "../format.js";
import { changing, now } from "../state.js";

/** @param {Column[]} columns */
export const mayErase = (columns) => now.rules.may_review && Boolean(now.rules.values.curators) && columns.some((c) => /^(PRIVATE|FILE)/.test(c.type));

/** @param {string[]} names */
const list = (names) => visible(names.join(", "));

/** @param {ErasePlan} plan */
function showPlan(plan) {
  const lines = [
    plan.values > 0 && `To destroy: ${count(plan.values, "private value")}, past and present.`,
    plan.files.length > 0 && `To destroy: ${count(plan.files.length, "file")} (${list(plan.files)}).`,
    plan.only_hidden > 0 && `Only to hide: ${count(plan.only_hidden, "private value")}, which a release up to 0.6.0 has put in the history itself.`,
    plan.values + plan.files.length + plan.only_hidden === 0 && "There is nothing to erase.",
    plan.plain.length > 0 && `These stay, with their past: ${list(plan.plain)}.`,
    plan.was_plain.length > 0 && `These keep what they held before they were private or files: ${list(plan.was_plain)}.`,
    plan.unsearched.length > 0 && `These could not be searched: ${list(plan.unsearched)}.`,
    "Out of reach are backups, revealed exports, saved photos, and any laptop or stick that is never synced or cleaned.",
  ];
  const finality = plan.confirmers.length > 0 ? `They are only hidden until ${visible(plan.confirmers.join(" or "))} confirms.` : "Nothing can bring them back.";
  return [h("ul", {}, lines.map((line) => line && h("li", {}, line))), h("p", "callout", finality)];
}

/**
 * @param {ErasureChange} change
 * @param {string} done
 */
function tellErasure({ shared, destroyed, why }, done) {
  const next = destroyed && " Each laptop destroys them in its next sync, and tabletrail gc --remote does on the host.";
  if (shared) toast("note", done, next);
  else toast("note", "That is committed here, and is not done until you have synced. ", why && visible(why));
}

/**
 * @param {string} table
 * @param {Row} row
 */
export async function askErase(table, row) {
  const choice = () => select([["", "Choose…"], ["keep", "Keep them"], ["erase", "Erase them too"]], "");
  const [earlier, shared] = [choice(), choice()];
  const which = () => ({ table, key: row.key, earlier: earlier.value, shared: shared.value });
  const message = h("input", { required: true });
  const shown = h("div", "stack");
  const next = latest();
  let seen = "";
  let confirmers = 0;

  async function plan() {
    seen = "";
    shown.ariaBusy = "true";
    const made = await call("plan-erasure", which(), next());
    shown.ariaBusy = null;
    seen = made.digest;
    confirmers = made.confirmers.length;
    fill(shown, showPlan(made),
      made.earlier_rows > 0 && labelled(`Values of ${count(made.earlier_rows, "other row")} that had this key`, earlier, "They may be somebody else's."),
      made.shared > 0 && labelled(`${count(made.shared, "value")} that other rows have had too`, shared, visible(made.sharers.join("; "))));
  }
  for (const control of [earlier, shared]) {
    control.required = true;
    control.onchange = plan;
  }

  async function action() {
    try {
      const change = await changing(call("erase", { ...which(), seen, message: message.value }));
      tellErasure(change, confirmers > 0 ? "The values are hidden, until another curator confirms." : "The values are erased.");
    } catch (error) {
      if (kindOf(error) === "stale") await plan();
      throw error;
    }
  }
  await plan();
  const body = [shown, labelled("Why", message, "This stays in the history, so name no person.")];
  return ask({ title: `Erase the private values and files of ${visible(row.name)}?`, body, confirm: "Erase", look: "danger", action, stop: stopWaiting });
}

/** @param {Erasure} request */
const rowOf = (request) => visible(request.table ? `${request.table}, ${request.row}` : request.id);

/**
 * @param {Erasure} request
 * @param {boolean} confirm
 */
function askDecide(request, confirm) {
  const what = `${count(request.values, "private value")} and ${count(request.files, "file")}`;
  const body = h("p", {}, `${visible(request.by)} has asked to erase ${what} of ${rowOf(request)}. `, confirm ? "Nothing can bring them back." : "They will show again.");
  const action = async () => tellErasure(await changing(call("decide-erasure", { id: request.id, confirm })), confirm ? "The values are erased." : "The request is withdrawn.");
  return ask({ title: confirm ? "Erase them for good?" : "Withdraw the request?", body, confirm: confirm ? "Erase" : "Withdraw", look: "danger", action, stop: stopWaiting });
}

export async function showErasures() {
  const { requests, hosts, laptops, names_proved: proved } = await call("erasures", {});
  /**
   * @param {Erasure} request
   * @param {boolean} confirm
   */
  function decide(request, confirm) {
    close();
    return askDecide(request, confirm);
  }
  /** @param {Erasure} request */
  const line = (request) => h("li", {},
    h("b", {}, rowOf(request)), ` ${visible(request.message)} `, h("small", {}, visible(request.by), request.time && ` · ${when(request.time)}`),
    request.later > 0 && h("p", {}, `The row has had ${count(request.later, "other value")} since. Erase it again.`),
    !request.final && h("div", "row", h("span", "chip held", "Only hidden"),
      button("Confirm…", () => decide(request, true), "small"), button("Withdraw…", () => decide(request, false), "small")));
  const left = [
    ...hosts.filter((host) => host.left.length > 0).map((host) => `${host.name}${host.region ? ` of the region ${host.region}` : ""}: ${host.left.join("; ")}`),
    ...laptops.map((laptop) => `The laptop ${laptop.key} of ${laptop.email} ${laptop.revoked ? "is revoked, and never heard" : "has not synced since"}`),
  ];
  const close = tell("Erasures", [
    requests.length === 0 ? h("p", {}, "Nothing has been erased. A row's details have the button for that.") : h("ul", "stack", requests.map(line)),
    left.length > 0 && [h("h3", {}, "These may still have erased values"), h("ul", {}, left.map((text) => h("li", {}, visible(text)))), h("p", "muted", "tabletrail gc --remote cleans a host.")],
    hosts.length > 0 && left.length === 0 && h("p", {}, "Every host is clean. ", proved ? "Every listed laptop has obeyed." : "Names are not proved, so have each laptop sync."),
  ]);
}

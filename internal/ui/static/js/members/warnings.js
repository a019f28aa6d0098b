// What should not have landed. It stays until a curator has settled it.
import { call, stopWaiting } from "../api.js";
import { ask } from "../dialog.js";
import { address, button, fill, h } from "../dom.js";
import { count, visible } from "../format.js";
import { changing, now, onStatus } from "../state.js";
import { tellChange } from "./invite.js";

const mostShown = 3;

function askSettle() {
  const body = h("p", {}, "This puts back the rules and the members that were changed, and ends these warnings on every laptop. Revert any wrong rows first, under History.");
  const action = async () => tellChange(await changing(call("end-warnings", { here: false })), "The warnings are settled.");
  return ask({ title: "Settle the warnings?", body, confirm: "Settle them", look: "danger", action, stop: stopWaiting });
}

function askBelieve() {
  const body = h("p", {}, "Do this only if a curator has told you, in person or by phone, that all is well. This laptop then takes the rules and the members as they are now.");
  return ask({ title: "End the warnings on this laptop?", body, confirm: "End them here", look: "danger", action: () => changing(call("end-warnings", { here: true })) });
}

export function warningsBar() {
  const element = h("section", { className: "newsbar bad", "aria-label": "Warnings", role: "status" });
  let drawn = "";

  function draw() {
    const warnings = now.status.warnings ?? [];
    const latest = JSON.stringify([warnings, now.rules.may_review]);
    if (drawn === latest) return;
    drawn = latest;
    element.hidden = warnings.length === 0;
    fill(element, warnings.length > 0 && [
      h("div", {}, h("b", {}, "Something has landed that should not have. Tell a curator."),
        warnings.slice(0, mostShown).map(({ commit, text }) => h("p", {}, visible(`${text[0].toUpperCase()}${text.slice(1)}.`), " ", h("a", { href: address("history", { commit }) }, "See it"))),
        warnings.length > mostShown && h("small", {}, `and ${count(warnings.length - mostShown, "more warning")}`)),
      now.rules.may_review && button("Settle…", askSettle),
      button("A curator says that all is well…", askBelieve, "quiet"),
    ]);
  }
  onStatus(draw);
  draw();
  return element;
}

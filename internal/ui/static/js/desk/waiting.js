// The work that waits for a curator.
import { call } from "../api.js";
import { ask, toast } from "../dialog.js";
import { showDiff } from "../diff.js";
import { button, fill, h, labelled, placeholder } from "../dom.js";
import { showSummary } from "../effects.js";
import { count, person, visible, when } from "../format.js";
import { haveName } from "../frame/settings.js";
import { icon } from "../icons.js";
import { changing, now } from "../state.js";
import { rulesCard } from "./rules.js";

/**
 * Opens a merge of some branches, and reports whether it did.
 * @param {string[]} branches or none for all
 */
export async function openReview(branches, accept = false) {
  if (!(await haveName())) return false;
  const { notes, conflicts } = await changing(call("review", { branches, accept }));
  if (conflicts === 0 && notes?.length) toast("note", notes.join(" "));
  return true;
}

/** @param {Review} review */
function askAccept(review) {
  return ask({
    title: `Accept ${person(review.author)}'s work?`, action: () => openReview([review.branch], true),
    confirm: review.deleted > 0 ? `Accept, and delete ${count(review.deleted, "row")}` : "Accept", look: review.deleted > 0 ? "danger" : undefined,
    body: [showSummary(review), h("p", "muted", "It is merged on this laptop. Nothing changes for others until you sync.")],
  });
}

/** @param {Review} review */
async function askReject(review) {
  if (!(await haveName())) return;
  const why = h("input", { required: true, placeholder: "Those counts are real" });
  const rejected = await ask({
    title: `Reject ${person(review.author)}'s work?`, confirm: "Reject", action: () => changing(call("reject", { branch: review.branch, why: why.value })),
    body: [labelled("Why? They will be told.", why), showSummary(review), h("p", "muted", "It is closed on the host at once, and none of it is merged. It stays readable in the history.")],
  });
  if (rejected) toast("good", "It is rejected.");
}

/**
 * @param {Review} review
 * @param {boolean} mayReview
 * @param {AbortSignal} signal
 */
function waitingCard(review, mayReview, signal) {
  const { branch, head, author, time, commits, why, held_by_rule: held } = review;
  const changes = h("div", "stack");
  const ref = { commit: head, since: now.status.upstream };
  const look = async () => fill(changes, !changes.hasChildNodes() && showDiff(ref, await call("diff", ref, signal), signal));
  return h("article", "card waiting",
    h("div", "row", h("div", {}, h("b", { title: author }, person(author)), h("small", {}, `${count(commits, "commit")} · ${when(time)} · ${visible(branch)}`)),
      h("span", "spacer"), button("See the changes", look, "quiet"),
      mayReview && [button("Reject…", () => askReject(review), "quiet"),
        held ? button("Accept…", () => askAccept(review)) : button("Review", () => openReview([branch]))]),
    h("p", {}, held && [h("span", "chip changed", "Held by a rule"), " "], `It ${visible(why.join("; "))}.`),
    showSummary(review), changes);
}

/** @param {boolean} mayReview */
function advice(mayReview) {
  if (!mayReview) return "This work is safe on the host, and waits for a curator. Only they can review it.";
  if (now.status.unsaved > 0) return "If you have reviewed this work already, Sync to finish.";
  return "This work is safe on the host, but is not in the shared tables. Reviewing it changes nothing for others until you finish.";
}

/**
 * @param {HTMLElement} into
 * @param {AbortSignal} signal
 */
export async function showWaiting(into, signal, fetch = false) {
  const { shared } = now.status;
  const reviews = shared ? await call("waiting", { fetch }, signal) : [];
  const { rules } = now;
  const clashing = reviews.filter((review) => !review.held_by_rule).length;
  fill(into,
    h("div", "toolbar", h("h1", {}, "Review"), h("span", "spacer"),
      shared && button([icon("sync"), "Check the host"], () => changing(showWaiting(into, signal, true))),
      rules.may_review && clashing > 1 && button(`Review all ${clashing}${clashing < reviews.length ? " that clash" : ""}`, () => openReview([]), "primary")),
    reviews.length === 0
      ? placeholder("Nothing waits for review", h("p", {}, "Rows that clash with a colleague's, or that a rule holds, show here for a curator. This is as of the last sync or check."))
      : [h("p", "muted", advice(rules.may_review)), reviews.map((review) => waitingCard(review, rules.may_review, signal))],
    rulesCard(rules));
}

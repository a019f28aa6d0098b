// The work that waits for a curator. Each deed names the head that was shown, so that it takes no work that came since.
import { call, kindOf, stopWaiting } from "../api.js";
import { ask, toast } from "../dialog.js";
import { showDiff } from "../diff.js";
import { address, button, fill, h, labelled, placeholder } from "../dom.js";
import { losses, showSummary } from "../effects.js";
import { count, people, sentence, visible, when } from "../format.js";
import { haveName } from "../frame/settings.js";
import { sync } from "../frame/sync.js";
import { icon } from "../icons.js";
import { changing, now } from "../state.js";
import { stopUndoAt } from "../table/undo.js";
import { passedOverCards, rulesCard } from "./rules.js";

/**
 * Opens a merge of some branches as they were last fetched, which needs no host.
 * @param {Review[]} reviews
 */
export async function openReview(reviews, accept = false) {
  if (!(await haveName())) return false;
  const heads = Object.fromEntries(reviews.map((review) => [review.branch, review.head]));
  const { conflicts, opened } = await changing(call("review", { heads, accept }));
  stopUndoAt("the review");
  if (!opened) toast("note", "This laptop's own commits clash with the shared tables. Settle that first, and then review the work that waits.");
  else if (conflicts === 0) toast("note", "It is merged on this laptop. Sync to finish the review.");
  return true;
}

/** @param {Review} review */
const authorsOf = (review) => people([...(review.authors ?? [review.author]), ...review.holds.flatMap((hold) => hold.authors)]);

/**
 * Asks about some work, and acts on just what it shows. If that has moved on, it shows the work again.
 * @param {Review} review
 * @param {object} o
 * @param {string} o.title
 * @param {(review: Review) => Child} o.show
 * @param {(review: Review) => string} o.label the button's
 * @param {(review: Review) => Promise<unknown>} o.act
 * @param {Child} [o.first] goes above the work
 * @param {() => unknown} [o.stop]
 */
function askAbout(review, { title, show, label, act, first, stop }) {
  const [shown, confirm] = [h("div", "stack"), h("button", "danger")];

  function draw() {
    fill(shown, show(review));
    fill(confirm, label(review));
  }

  async function action() {
    try {
      return await act(review);
    } catch (error) {
      if (kindOf(error) !== "stale") throw error;
      review = (await call("waiting", { fetch: false })).find((other) => other.branch === review.branch) ?? review;
      draw();
      /** @type {HTMLElement | null} */ (confirm.form?.querySelector('.buttons [type="button"]'))?.focus(); // or a second Enter would take it unread
      throw new Error("More work has come since this was opened, so nothing was done. This is all of it now.", { cause: error });
    }
  }
  draw();
  return ask({ title, body: [first, shown], confirm, action, stop });
}

/** @param {Review} review */
function askAccept(review) {
  return askAbout(review, {
    title: "Accept all of this work?", act: (shown) => openReview([shown], true),
    label: (shown) => (losses(shown) ? `Accept, and delete ${losses(shown)}` : shown.changed > 0 ? `Accept, and overwrite ${count(shown.changed, "row")}` : "Accept"),
    show: (shown) => [h("p", {}, `It is the work of ${authorsOf(shown)}.`), showSummary(shown), h("p", "muted", now.watching ? "This laptop syncs by itself, so others get it at once." : "It is merged on this laptop. Nothing changes for others until you sync.")],
  });
}

/** @param {Review} review */
async function askReject(review) {
  if (!(await haveName())) return;
  const why = h("input", { required: true, autofocus: true, placeholder: "Those counts are real" });
  const act = (/** @type {Review} */ { branch, head }) => changing(call("reject", { branch, head, why: why.value }));
  const rejected = await askAbout(review, {
    title: "Reject all of this work?", first: labelled("Why? They will be told.", why), act, stop: stopWaiting, label: () => "Reject",
    show: (shown) => [h("p", {}, `It is the work of ${authorsOf(shown)}.`), showSummary(shown),
      h("p", "muted", "It is closed on the host at once, and none of it is merged. It stays readable in the history. Review shows whether a part of it can be kept.")],
  });
  if (rejected && !document.querySelector(".toast")) toast("good", "It is rejected.");
}

/**
 * @param {Review} review
 * @param {AbortSignal} signal
 */
function waitingCard(review, signal) {
  const { branch, head, time, commits, why, held_by_rule: held, reviewed } = review;
  const changes = h("div", "stack");
  const ref = { commit: head, since: now.status.upstream };
  const look = async () => fill(changes, !changes.hasChildNodes() && showDiff(ref, await call("diff", ref, signal), signal));
  const isSent = now.status.unsaved === 0;
  const deeds = reviewed ? !isSent && button("Sync to finish", () => sync(), "primary")
    : [button("Reject all…", () => askReject(review), "quiet"), !review.after && [
      (held || review.fork) && button("Accept all…", () => askAccept(review), "quiet"), button("Review", () => openReview([review]))]];
  return h("article", "card waiting",
    h("div", "row", h("div", {}, h("b", { title: (review.authors ?? [review.author]).join("; ") }, authorsOf(review)), h("small", {}, `${count(commits, "commit")} · ${when(time)} · ${visible(branch)}`)),
      h("span", "spacer"), button("See the changes", look, "quiet"), now.rules.may_review && deeds),
    reviewed && isSent && h("p", "callout", "You have reviewed this, and your review is on the host. It has not landed yet: this goes once it has."),
    reviewed && !isSent && h("p", "callout", "You have reviewed this on this laptop. To decide otherwise, take that back under ", h("a", { href: address("changes") }, "Changes"), "."),
    review.fork && h("p", "callout", "The home has lost this work, as after a restore from a backup, and has taken other work since. Review it before the work that waits for it."),
    review.revoked && h("p", "callout", "A laptop that wrote this has been revoked. If it was stolen, this may be the thief's work, so see the changes before you take any."),
    why.map((reason, n) => h("p", {}, n < review.holds.length && [h("span", "chip changed", "Held by a rule"), " "], sentence(`it ${reason}.`))),
    showSummary(review), changes);
}

/** A carrier may have told of work that this laptop has yet to see on the host. */
function noneListed() {
  const rows = now.status.held_rows;
  return rows > 0
    ? placeholder(`${count(rows, "row")} ${rows === 1 ? "waits" : "wait"} for review`, h("p", {}, "This laptop has heard of that from a carrier. To review it, check the host first."))
    : placeholder("Nothing waits for review", h("p", {}, "Rows that clash with a colleague's, or that a rule holds, show here for a curator. This is as of the last sync or check."));
}

/** @param {string} branch */
function rescuedCard(branch) {
  const from = `${now.main_place}/${branch}`;
  const body = h("p", {}, "Ask its author first. If they have entered that work again, this enters it twice. It is merged on this laptop, and you are shown any clash.");

  async function action() {
    await changing(call("pull", { name: now.main_place, branch }));
    stopUndoAt("the merge");
  }
  const merge = () => ask({ title: "Merge this work?", body, confirm: "Merge it", look: "danger", action });
  return h("article", "card waiting",
    h("div", "row", h("div", {}, h("b", {}, "Saved work that is not in the survey"), h("small", {}, visible(branch))), h("span", "spacer"),
      h("a", { className: "button quiet", href: address("history", { from }) }, "See its commits"), now.rules.may_review && button("Merge…", merge)),
    h("p", {}, "A recovery found it, and couldn't tell where it belongs."));
}

function advice() {
  if (!now.rules.may_review) return "This work is safe on the host, and waits for a curator. Only they can review it.";
  return "This work is safe on the host, but is not in the shared tables. Reviewing it needs no network, and changes nothing for others until you finish.";
}

/**
 * @param {HTMLElement} into
 * @param {AbortSignal} signal
 * @param {() => unknown} check fetches the work that waits
 */
export async function showWaiting(into, signal, check) {
  const { shared, home } = now.status;
  const reviews = shared ? await call("waiting", { fetch: false }, signal) : [];
  const clashing = reviews.filter((review) => !review.held_by_rule && !review.rescued && !review.revoked && !review.fork && !review.after && !review.reviewed);
  fill(into,
    h("div", "toolbar", h("h1", {}, "Review"), h("span", "spacer"),
      home && button([icon("sync"), "Check the host"], check),
      now.rules.may_review && clashing.length > 1 &&
        button(`Review all ${clashing.length}${clashing.length < reviews.length ? " that clash" : ""}`, () => openReview(clashing), "primary")),
    reviews.length === 0 ? noneListed() : [h("p", "muted", advice()), reviews.map((review) => waitingCard(review, signal))],
    now.status.rescued?.map(rescuedCard), passedOverCards(), rulesCard(now.rules));
}

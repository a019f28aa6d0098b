// Dialogs, forms and passing messages.
import { kindOf, wasAborted } from "./api.js";
import { button, fill, h } from "./dom.js";
import { sentence } from "./format.js";
import { icon, named } from "./icons.js";
import { Refusal } from "./refusal.js";
import { onDeed } from "./state.js";

/**
 * Makes a form that shows a failure of its action in place, and keeps what was typed.
 * @param {Child} body
 * @param {Child} buttons
 * @param {(submitter: HTMLElement | null) => unknown} action
 */
export function form(body, buttons, action) {
  const problem = h("p", { className: "problem", role: "alert" });
  const element = h("form", {}, h("div", "fields", body), problem, h("div", "buttons", buttons));
  element.addEventListener("input", () => fill(problem)); // it was about what the form held before
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy) return;
    element.ariaBusy = "true";
    fill(problem);
    try {
      await action(event.submitter);
    } catch (error) {
      if (!element.isConnected) throw error;
      fill(problem, sentence(error)).scrollIntoView({ block: "nearest" });
    } finally {
      element.ariaBusy = null;
    }
  };
  return element;
}

/** Reports whether a grid has the keys. The person may then go on typing at any moment, so no dialog may take them unasked. */
const gridHasKeys = () => Boolean(document.activeElement?.closest(".table-view"));

/**
 * Asks a question that the person may not expect. While a grid has the keys, it waits as a line at the window's edge.
 * That shows no box, since an answer that was typed for one would go into a cell.
 * @param {HTMLDialogElement} dialog
 * @param {Element | null} [focused] what is to have the keys in it
 */
function askLate(dialog, focused) {
  const line = h("div", "row opener", button("Open it (F9)", open, "primary small"), button("Cancel", () => dialog.close(), "small"));
  line.onmousedown = (event) => event.preventDefault(); // the grid keeps the keys, and gets them back afterwards

  function open() {
    line.remove();
    dialog.open = false;
    dialog.showModal();
    if (focused instanceof HTMLElement) focused.focus();
  }
  if (!gridHasKeys()) return open();
  dialog.append(line);
  dialog.open = true;
}

addEventListener("keydown", (event) => {
  const opener = event.key === "F9" && !document.querySelector("dialog:modal") && document.querySelector(".opener button");
  if (!(opener instanceof HTMLElement)) return;
  event.preventDefault();
  opener.click();
});

/**
 * Leaves a dialog in sight, and gives the keys back to the page. The result asks again if the dialog is still open.
 * @param {HTMLDialogElement} dialog
 * @param {Element | null} before what had the keys before the dialog
 */
function stepAside(dialog, before) {
  const focused = document.activeElement;
  dialog.close();
  dialog.open = true;
  if (before instanceof HTMLElement) before.focus({ preventScroll: true });
  return () => dialog.open && askLate(dialog, focused);
}

/** Cancels the dialogs that stand aside and wait for an answer. */
export function dropAside() {
  for (const dialog of document.querySelectorAll("dialog")) {
    if (!dialog.matches(":modal, :has([aria-busy])")) dialog.close();
  }
}

/**
 * Asks before an action, and reports whether it was done. The dialog stays if the action fails or returns false.
 * Once the action has begun, Cancel can only try to stop it, and the dialog stays until it is known what came of that.
 * @param {object} o
 * @param {string} o.title
 * @param {Child} o.body
 * @param {string | HTMLButtonElement} o.confirm
 * @param {(submitter: HTMLElement | null) => unknown} o.action
 * @param {Child} [o.also] more buttons
 * @param {"danger" | "wide"} [o.look]
 * @param {() => unknown} [o.stop] stops the action, if that can be done
 * @param {boolean} [o.behind] whether the keys go back to the page while the action runs, so that the typing can go on at once
 * @param {boolean} [o.late] whether it follows such an action, and so leaves the keys to a grid that has them
 * @returns {Promise<boolean>}
 */
export function ask({ title, body, confirm, action, also, look, stop, behind, late }) {
  const before = document.activeElement;
  const dialog = h("dialog", { className: look, "aria-label": title });
  // Enter presses the first button of a form, so the main one comes first; the style turns the row round.
  const main = typeof confirm === "string" ? h("button", look === "danger" ? "danger" : "primary", confirm) : confirm;
  const cancel = button("Cancel", leave);
  const said = h("p", { className: "muted", role: "status", hidden: true });
  let running = false;
  let stopped = false;

  function leave() {
    if (!running) return dialog.close();
    stopped = true;
    said.hidden = false;
    fill(said, stop ? "Stopping…" : "That has begun, and can't be stopped.");
    return stop?.();
  }

  /** @param {HTMLElement | null} submitter */
  async function run(submitter) {
    running = true;
    stopped = false;
    const comeBack = behind && stepAside(dialog, before);
    try {
      if ((await action(submitter)) === false) return;
      dialog.close("done");
      // The action's own message says how far it got, which may not be all the way.
      const own = [...(toasts.firstElementChild?.firstElementChild?.childNodes ?? [])];
      if (stopped) toast("note", own.length > 0 ? ["It was too late to cancel. ", own] : "It was too late to cancel, so that has been done.");
    } catch (error) {
      const isUnknown = kindOf(error) === "unknown";
      if (!isUnknown && !(stopped && (kindOf(error) === "stopped" || wasAborted(error)))) throw error;
      dialog.close();
      if (isUnknown) toast("bad", "No answer came from the host, so that may or may not have been done. Sync to find out.");
      else toast("good", "It was stopped, and nothing was done.");
    } finally {
      running = false;
      said.hidden = true;
      if (comeBack) comeBack();
    }
  }
  // A browser lets a page refuse only the first request to close, so the key itself is taken.
  dialog.addEventListener("keydown", (event) => {
    if (event.key !== "Escape" || !running) return;
    event.preventDefault();
    leave();
  });
  // A stray Enter or Space must not destroy anything.
  cancel.autofocus = main.className === "danger";
  const buttons = [main, also, cancel];
  fill(dialog, h("h2", {}, title), form([body, said], buttons, run));
  document.body.append(dialog);
  if (late) askLate(dialog);
  else dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      if (dialog.open) return;
      dialog.remove();
      resolve(dialog.returnValue === "done");
    };
  });
}

/**
 * Shows something that needs no answer, and returns the function that closes it.
 * @param {string} title
 * @param {Child} body
 */
export function tell(title, body) {
  const dialog = h("dialog", { "aria-label": title, onclose: () => dialog.remove() });
  fill(dialog, h("h2", {}, title), h("div", "stack", body, h("div", "buttons", button("Close", () => dialog.close()))));
  document.body.append(dialog);
  dialog.showModal();
  return () => {
    dialog.close();
    dialog.remove();
  };
}

export const toasts = h("div", { className: "toasts", role: "status" });

/** The address of the view that the message is about. */
let toastedAt = "";

/**
 * Shows a message at the foot of the window. It goes with the person's next deed, or when they go to another view,
 * since it may then be untrue. A good one also goes by itself.
 * @param {"good" | "note" | "bad"} tone
 * @param {Child[]} message
 */
export function toast(tone, ...message) {
  const element = h("div", `toast ${tone}`, h("div", {}, message), named("Dismiss", button(icon("close"), () => fill(toasts), "quiet")));
  element.onclick = (event) => event.target instanceof HTMLAnchorElement && setTimeout(() => element.remove());
  fill(toasts, element);
  toastedAt = location.hash;
  if (tone === "good") setTimeout(() => element.remove(), 5000);
}
onDeed(() => fill(toasts));
addEventListener("hashchange", () => location.hash === toastedAt || fill(toasts));

/**
 * Shows a message about how the work stands, which dismissNews takes away.
 * @type {typeof toast}
 */
export function news(tone, ...message) {
  toast(tone, message);
  toasts.firstElementChild?.classList.add("news");
}

/** Takes away a message that may no longer be true. */
export const dismissNews = () => toasts.querySelector(".news, .bad")?.remove();

/** @param {unknown} error */
export function report(error) {
  if (!wasAborted(error)) toast(error instanceof Refusal ? "note" : "bad", sentence(error));
}

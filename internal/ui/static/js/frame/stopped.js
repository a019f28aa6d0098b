// Ends the typing as soon as the program stops, since nothing could keep it. What was under way at that moment can be
// taken to the next run. That has another port and token, which only the person can tell this tab.
import { call, kindOf, latest } from "../api.js";
import { form } from "../dialog.js";
import { address, fill, h, labelled, placeholder } from "../dom.js";
import { sentence, visible } from "../format.js";
import { changing, now, onStatus, refreshStatus, trouble } from "../state.js";
import { finishTyping, keysWait, onEdit, onTyping, waiting } from "../table/edits.js";
import { draftChanges, unkept } from "../table/kept.js";
import { spellEdit } from "../table/refused.js";

/** The most characters of an address that every browser takes. */
const longestAddress = 1_000_000;

const hasStopped = () => kindOf(trouble) === "gone";

/** @param {string} typed the next run's address */
function handOver(typed) {
  const run = /^http:\/\/(127\.0\.0\.1|localhost):\d+\/\w+\//.exec(typed.trim())?.[0];
  if (!run) throw new Error("Paste the whole address of the new tab. It starts with http://127.0.0.1.");
  const { keep, forget } = draftChanges();
  const doubt = "The program stopped as this was typed. Save it unless the table has it.";
  const drafts = JSON.stringify(keep, (name, value) => (name === "problem" ? value.replace(sentence(trouble), doubt) : value));
  const url = run + address("handover", { folder: now.folder, drafts, settled: JSON.stringify(forget) });
  if (url.length > longestAddress) throw new Error("That is too much to take along. Enter it again in the new tab.");
  open(url, "_blank", "noopener");
}

function handoverForm() {
  const box = h("input", { spellcheck: false });
  const said = h("p", { className: "muted", role: "status" });
  const body = [labelled("The new tab's address", box, "Start the program again, and copy the address of the tab that it opens."), said];
  return form(body, h("button", "primary", "Take them there"), () => {
    fill(said);
    handOver(box.value);
    fill(said, "These were sent to a new tab. If it lists them, save them there and close this one.");
  });
}

/** Learns of the program's end at once. Only the tab that has the keys waits, since a browser opens few connections to one server. */
function awaitEnd() {
  const next = latest();
  function wait() {
    const signal = next();
    if (document.hasFocus() && !hasStopped()) call("await-end", {}, signal).catch(() => (signal.aborted ? undefined : refreshStatus()));
  }
  addEventListener("focus", wait);
  addEventListener("blur", next);
  wait();
}

export function watchForEnd() {
  const title = "tabletrail has stopped";
  const [about, offer] = [h("div", "stack"), handoverForm()];
  const dialog = h("dialog", { className: "stopped", "aria-label": title }, h("h2", { tabIndex: -1, autofocus: true }, title), h("div", "stack", about, offer));

  function draw() {
    if (!dialog.open) return;
    const left = unkept();
    offer.hidden = left.length === 0;
    fill(about, h("p", {}, "This tab takes no more typing."), left.length > 0
      ? [h("p", {}, "Only this tab has these, so keep it open:"), h("ul", "examples", left.map((edit) => h("li", {}, visible(spellEdit(edit)))))]
      : waiting.length === 0 && !keysWait() && h("p", {}, "Your work is on this laptop. To go on, close this tab and start the program again."));
  }

  function follow() {
    if (!hasStopped()) {
      dialog.close();
      dialog.remove();
    } else if (!dialog.open) {
      finishTyping();
      document.body.append(dialog);
      dialog.showModal();
      draw();
    }
  }
  dialog.onkeydown = (event) => {
    event.stopPropagation();
    if (event.key === "Escape") event.preventDefault();
  };
  dialog.onclose = follow;
  onStatus(follow);
  onEdit(draw);
  onTyping(draw);
  awaitEnd();
}

/** @type {ViewMaker} */
export function handoverView(params) {
  if (params.get("folder") !== now.folder) {
    return { element: placeholder("Those values were typed for another survey", h("p", {}, "Open that one, and paste its address in the old tab.")) };
  }
  const handed = { keep: JSON.parse(params.get("drafts") ?? "{}"), forget: JSON.parse(params.get("settled") ?? "[]") };
  changing(call("take-in", handed)).then(() => location.replace("#"));
  return { element: placeholder("Taking in what you typed…") };
}

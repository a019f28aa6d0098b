// Takes what was typed while the program was stopped to its next run. That has another port and token, which only the person can tell this tab.
import { call, kindOf } from "../api.js";
import { address, button, h, placeholder } from "../dom.js";
import { sentence } from "../format.js";
import { Refusal } from "../refusal.js";
import { changing, now, onStatus, trouble } from "../state.js";
import { onEdit } from "./edits.js";
import { handDrafts, hasUnkept, isHandedOver } from "./kept.js";

/** The most characters of an address that every browser takes. */
const longestAddress = 1_000_000;

/** @param {string} typed the next run's address */
function handOver(typed) {
  const run = /^http:\/\/(127\.0\.0\.1|localhost):\d+\/\w+\//.exec(typed.trim())?.[0];
  if (!run) throw new Refusal("Paste the whole address of the new tab. It starts with http://127.0.0.1.");
  const { keep, forget } = handDrafts();
  const drafts = JSON.stringify(keep, (name, value) => (name === "problem" ? value.replace(sentence(trouble), "This was typed while the program was stopped.") : value));
  const url = run + address("handover", { folder: now.folder, drafts, settled: JSON.stringify(forget) });
  if (url.length > longestAddress) throw new Refusal("That is too much to take along. Forget the pasted blocks here, and paste those again in the new tab.");
  open(url, "_blank", "noopener");
}

/** Returns the line that offers that, which shows only while it is needed. */
export function handoverOffer() {
  const box = h("input", { "aria-label": "The new tab's address", placeholder: "The new tab's address" });
  const [stands, advice] = [h("b"), h("small")];
  const element = h("header", "row", stands, advice, box, button("Take them there", take, "small"));
  /** Whether the last try got as far as a new tab. */
  let hasSent = false;

  function take() {
    hasSent = false;
    handOver(box.value);
    hasSent = true;
    draw();
  }

  function draw() {
    element.hidden = kindOf(trouble) !== "gone" || !hasUnkept();
    const isSent = hasSent && isHandedOver();
    stands.textContent = isSent ? "These were sent to a new tab." : "Only this tab has what you have typed since the program stopped.";
    advice.textContent = isSent ? "If it lists them, save them there and close this one." : "Start it again, and paste its address here.";
  }
  onEdit(draw);
  addEventListener("input", draw); // which may be a correction in the list
  onStatus(draw);
  draw();
  return element;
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

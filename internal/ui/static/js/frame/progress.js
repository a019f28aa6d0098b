// Shows how far long work has come, while any call is waited for.
import { busy, call } from "../api.js";
import { fill, h } from "../dom.js";
import { number, sentence } from "../format.js";
import { now } from "../state.js";

/**
 * @param {number} n
 * @param {string} unit
 */
const amount = (n, unit) => (unit === "bytes" ? `${(n / 1e6).toFixed(n < 1e6 ? 2 : 1)} MB` : `${number(n)} ${unit}`);

/** @param {number} seconds */
const timeLeft = (seconds) => (seconds < 90 ? `, about ${seconds} s left` : `, about ${number(Math.round(seconds / 60))} min left`);

/** @param {Task} task */
function showTask({ label, unit, done, total, left }) {
  const bar = h("progress", total > 0 ? { max: total, value: done } : {});
  return h("div", {}, h("span", {}, sentence(label[0].toUpperCase() + label.slice(1))), bar, done > 0 && h("small", {}, amount(done, unit), total > 0 && ` of ${amount(total, unit)}`, left > 0 && timeLeft(left)));
}

/** After so many seconds in which a sync gets no further, that is said. */
const patience = 10;

/** How far the work under way had come when it last moved, and when that was. */
let moved = { to: "", at: 0 };

/** Returns for how many seconds a sync has got no further, once that is long. Otherwise it returns 0. */
export function stalledFor() {
  const seconds = Math.floor((performance.now() - moved.at) / 1000);
  return now.sync && moved.to && seconds >= patience ? seconds : 0;
}

/** @param {() => void} stalled is called again and again while a sync gets no further, and once when it goes on */
export function progressBar(stalled) {
  const element = h("div", "progress");
  let waited = 0;
  async function look() {
    waited = busy() || now.sync || now.start?.copying ? waited + 1 : 0;
    const activity = waited > 1 ? await call("activity", {}).catch(() => null) : null;
    const wasStalled = stalledFor();
    const to = activity && now.sync ? JSON.stringify([now.step, activity.tasks.map((task) => task.done)]) : "";
    if (to !== moved.to) moved = { to, at: performance.now() };
    if (stalledFor() || wasStalled) stalled();
    const working = { label: now.sync ? "Syncing" : "Working", unit: "", done: 0, total: 0, left: 0 };
    fill(element, activity && (activity.tasks.length > 0 ? activity.tasks.slice(-2) : waited > 2 ? [working] : []).map(showTask));
    setTimeout(look, 200);
  }
  look();
  return element;
}

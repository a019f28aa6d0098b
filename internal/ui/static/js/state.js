// Keeps the database's status, which the command line or another tab may change at any time.
import { call, kindOf } from "./api.js";
import { visible } from "./format.js";

/** The last status. It is set before any view is made. */
export let now = /** @type {PageStatus} */ ({});

/** Why the status can't be had, or null if it is fresh. */
export let trouble = /** @type {unknown} */ (null);

/** @type {(() => void)[]} */
const listeners = [];

/** @param {() => void} listener is called whenever now or trouble has changed */
export const onStatus = (listener) => listeners.push(listener);

/** Returns the place that a plain sync goes to, if there is one yet. */
export const mainPlace = () => now.places?.find((place) => place.name === now.main_place);

/**
 * Reports whether a place is a carrier, as far as that is known. Work that is saved there is not yet in the survey.
 * @param {string} name
 */
export const isCarrier = (name) => name !== now.main_place || Boolean(mainPlace()?.carrier);

/**
 * Returns what to call a carrier. The first remote has a name that nobody chose.
 * @param {string} name
 */
export const carrierName = (name) => (name === now.status.standby?.remote ? "the standby" : name === "origin" ? "your crew's carrier" : visible(name));

let asked = 0;
let answered = 0;
let shown = "";

export async function refreshStatus() {
  const turn = ++asked;
  const [status, error] = await call("status", {}).then((s) => [s, null], (e) => [now, e]);
  if (turn < answered) return;
  [answered, now, trouble] = [turn, status, error];
  if (kindOf(error) === "gone") answered = asked + 1; // an answer that is still on its way may be from before the end
  const latest = JSON.stringify([now, String(trouble)]);
  if (latest === shown) return;
  shown = latest;
  for (const listener of listeners) listener();
}

/** @type {(() => void)[]} */
const deedListeners = [];

/** @param {() => void} listener is called whenever the person sets about changing something */
export const onDeed = (listener) => deedListeners.push(listener);

export const beginDeed = () => deedListeners.forEach((listener) => listener());

/**
 * Waits for a call that may change the database, and then for the status that follows from it.
 * @template T
 * @param {Promise<T>} work
 */
export function changing(work) {
  beginDeed();
  return work.finally(refreshStatus);
}

let following = false;

/**
 * Keeps the status in step with a sync, so that each of its stages shows the moment that it is reached.
 * @param {Promise<unknown>} [syncing] one that may not have begun yet
 */
export async function followSync(syncing) {
  if (following) return;
  following = true;
  const ended = new AbortController();
  const end = () => ended.abort();
  syncing?.then(end, end);
  while (!ended.signal.aborted && !trouble && (syncing || now.sync)) {
    await call("sync-step", { after: now.step }, ended.signal).catch(() => {});
    await refreshStatus();
  }
  following = false;
}

export async function watchStatus() {
  addEventListener("focus", refreshStatus);
  for (;;) {
    if (!document.hidden || !shown) await refreshStatus();
    if (now.sync) followSync(); // one that another tab began
    await new Promise((resolve) => setTimeout(resolve, 1500));
  }
}

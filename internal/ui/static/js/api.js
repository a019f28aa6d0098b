// Talks to the program that serves the page.

export class Failure extends Error {
  /**
   * @param {string} message
   * @param {string} [kind] the server's, or "gone" if it didn't answer
   * @param {Question} [question] what an import needs to know
   * @param {RefusedAnswer} [refusal] why a clash can't take its answer
   */
  constructor(message, kind = "", question = undefined, refusal = undefined) {
    super(message);
    this.kind = kind;
    this.question = question;
    this.refusal = refusal;
  }
}

/** @param {unknown} error */
export const kindOf = (error) => (error instanceof Failure ? error.kind : "");

/** @param {unknown} error */
export const wasAborted = (error) => error instanceof DOMException && error.name === "AbortError";

let pending = 0;

/** Reports whether the person is waiting for a call. */
export const busy = () => pending > 0;

/**
 * Posts a body to a call, and returns its answer if it succeeded.
 * @param {string} path
 * @param {BodyInit} body
 * @param {AbortSignal} [signal]
 */
export async function post(path, body, signal) {
  const awaited = ["activity", "status", "drafts", "await-end"].includes(path) ? 0 : 1;
  pending += awaited;
  try {
    const response = await fetch(`api/${path}`, { method: "POST", body, signal }).catch((error) => {
      throw wasAborted(error) ? error : new Failure("The tabletrail program isn't answering. Is its window still open?", "gone");
    });
    if (response.ok) return response;
    if (response.status !== 400) throw new Failure(await response.text(), "gone");
    const { error, kind, question, refusal } = await response.json();
    throw new Failure(error, kind, question, refusal);
  } finally {
    pending -= awaited;
  }
}

/** How long a press may hold up an answer, in milliseconds. A menu or a drag can hide its end. */
const longestPress = 2000;

/** @type {Promise<unknown>} Resolves once the last press has had its click, which is lost if an answer has its button drawn anew meanwhile. */
let clicked = Promise.resolve();

addEventListener("pointerdown", ({ target }) => {
  if (!(target instanceof Element && target.closest("button, a, summary, [role=option], [type=checkbox], .switch"))) return;
  clicked = new Promise((resolve) => {
    addEventListener("pointerup", () => setTimeout(resolve), { once: true, capture: true });
    setTimeout(resolve, longestPress);
  });
}, { capture: true });

/**
 * @template {keyof Calls} N
 * @param {N} name
 * @param {Calls[N][0]} input
 * @param {AbortSignal} [signal]
 * @returns {Promise<Calls[N][1]>}
 */
export async function call(name, input, signal) {
  const result = await (await post(name, JSON.stringify(input), signal)).json();
  await clicked;
  signal?.throwIfAborted();
  return result;
}

/** Stops the calls that wait for the host. Each still answers, and so says whether it was done. */
export const stopWaiting = () => call("stop", {});

/**
 * Returns a function that cancels the work that it last started, and gives the signal for the next.
 * @param {AbortSignal} [outer] cancels all of it
 */
export function latest(outer) {
  let controller = new AbortController();
  outer?.addEventListener("abort", () => controller.abort());
  return () => {
    controller.abort();
    controller = new AbortController();
    return outer?.aborted ? outer : controller.signal;
  };
}

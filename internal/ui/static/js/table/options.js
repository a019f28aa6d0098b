// A list of suggestions under a box, through which the arrows move while the box keeps the keys.
import { fill, h } from "../dom.js";
import { isComposing } from "./field.js";

/**
 * @param {string} label
 * @param {() => void} [closed]
 */
export function optionList(label, closed) {
  const list = h("div", { className: "picker", role: "listbox", "aria-label": label });
  /** @type {HTMLElement[]} */
  let options = [];
  let active = -1;
  /** @type {HTMLElement | undefined} The one that the typed text stands for. It would be saved too, had the list not been shown. */
  let meant;

  const isEntered = () => active >= 0;

  const highlight = () => options.forEach((o, i) => (o.ariaSelected = String(isEntered() ? i === active : o === meant)));

  /**
   * @param {HTMLElement[]} shown each of which is picked by a click
   * @param {HTMLElement | undefined} named
   * @param {string | false} [note]
   */
  function show(shown, named, note) {
    options = shown;
    meant = named;
    highlight();
    fill(list, options, note && h("small", {}, note));
  }

  function close() {
    closed?.();
    active = -1;
    show([], undefined);
  }

  /** Picks the option that is marked, if one is, and closes the list. */
  function settle() {
    (options[active] ?? meant)?.click();
    close();
  }

  /**
   * Acts on a key, and reports whether that is the end of it. Tab picks an option and then moves on as usual,
   * and so does Enter unless the person went into the list.
   * @param {KeyboardEvent} event
   */
  function takes(event) {
    if (isComposing(event) || !list.hasChildNodes()) return false;
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && options.length > 0) {
      active = Math.max(0, Math.min(options.length - 1, active + step));
      highlight();
      options[active].scrollIntoView({ block: "nearest" });
      return true;
    }
    if (event.key === "Escape") {
      close();
      return true;
    }
    if (event.key !== "Enter" && event.key !== "Tab") return false;
    const wasEntered = isEntered();
    settle();
    return wasEntered && event.key === "Enter";
  }

  list.onmousedown = (event) => event.preventDefault(); // the box keeps the focus
  return { list, show, close, settle, takes, isEntered };
}

// The page's few pictures, as strokes on a square of 24.
import { svg } from "./dom.js";

const strokes = {
  changes: "M4 20l1-5L16 4l4 4L9 19zM14 6l4 4",
  history: "M12 7v5l3 2M3.5 12a8.5 8.5 0 1 0 2.6-6.1L3.5 8.5M3.5 4v4.5H8",
  review: "M12 4v16M8 20h8M5 7h14M5 7l-3 7a3 3 0 0 0 6 0zM19 7l-3 7a3 3 0 0 0 6 0z",
  sql: "M5 7l5 5-5 5M13 18h6",
  import: "M12 15V4M8 8l4-4 4 4M4 15v5h16v-5",
  export: "M12 4v11M8 11l4 4 4-4M4 15v5h16v-5",
  settings: "M12 12a4 4 0 1 0 0-8 4 4 0 0 0 0 8zM4 21c0-4 3.5-6 8-6s8 2 8 6",
  sync: "M4 11a8 8 0 0 1 14-4l2 2M20 4v5h-5M20 13a8 8 0 0 1-14 4l-2-2M4 20v-5h5",
  check: "M5 12.5l4.5 4.5L19 7.5",
  laptop: "M5 6h14v10H5zM2 19h20",
  question: "M8.5 9a3.5 3.5 0 1 1 5.5 2.9c-1.3.9-2 1.5-2 3.1M12 19v.1",
  menu: "M4 7h16M4 12h16M4 17h16",
  plus: "M12 5v14M5 12h14",
  close: "M6 6l12 12M18 6L6 18",
  beneath: "M4 5h16M7 5v14h13M7 12h13",
  filter: "M4 6h16M7 12h10M10 18h4",
  open: "M14 5h5v5M19 5l-6 6M10 19H5v-5M5 19l6-6",
  keyboard: "M3 6h18v12H3zM7 10h.1M12 10h.1M17 10h.1M8 14h8",
  clock: "M12 7v5l3 2M12 21a9 9 0 1 0 0-18 9 9 0 0 0 0 18z",
  stick: "M9 9V3h6v6M7 9h10v10a2 2 0 0 1-2 2H9a2 2 0 0 1-2-2z",
  file: "M6 3h8l4 4v14H6zM14 3v4h4",
  people: "M9 11a3.5 3.5 0 1 0 0-7 3.5 3.5 0 0 0 0 7zM2.5 20a6.5 6.5 0 0 1 13 0M16 4.5a3.5 3.5 0 0 1 0 6.5M18 14.5a6.5 6.5 0 0 1 3.5 5.5",
  lock: "M6 11h12v9H6zM8.5 11V8a3.5 3.5 0 0 1 7 0v3",
  key: "M7 16a4 4 0 1 0 0-8 4 4 0 0 0 0 8zM11 12h10v4M17 12v3",
};

/** @typedef {keyof typeof strokes} IconName */

/** @param {IconName} name */
export function icon(name) {
  return svg("svg", { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" }, svg("path", { d: strokes[name] }));
}

/**
 * Gives a button that has only a picture its name.
 * @param {string} name
 * @param {HTMLButtonElement} element
 */
export function named(name, element) {
  element.ariaLabel = element.title = name;
  return element;
}

// Moves through a search, a page at a time. A page is named by the row that it starts with, so it stays in place
// while rows come and go before it.
import { button, h } from "../dom.js";
import { count, number } from "../format.js";
import { named } from "../icons.js";

export const pageRows = 100;

/**
 * A page that was found, and whether there are rows on either side of it.
 * @typedef {{page: RowsPage, before: boolean, after: boolean, next: string | undefined}} Shown
 */

/**
 * Takes off the one row more than a page that was asked for, which only shows that there is another page.
 * @param {RowsPage} found
 * @param {Spot} spot
 * @param {number} size the page's
 * @returns {Shown}
 */
export function trim(found, spot, size) {
  const extra = found.rows.length > size;
  if (spot.back) {
    const page = extra ? { ...found, rows: found.rows.slice(1), position: found.position + 1 } : found;
    return { page, before: extra, after: Boolean(spot.from), next: spot.from };
  }
  const before = found.total >= 0 ? found.position > 0 : Boolean(spot.from);
  return { page: { ...found, rows: found.rows.slice(0, size) }, before, after: extra, next: found.rows[size]?.place };
}

/**
 * @param {Shown} shown
 * @param {string | undefined} start the place of its first row
 * @param {(spot: Spot) => void} go
 */
export function pager({ page, before, after, next }, start, go) {
  const { rows, total, position } = page;
  if (!before && !after) return h("span", {}, count(rows.length, "row"));
  /**
   * @param {string} sign
   * @param {string} name
   * @param {boolean} possible
   * @param {Spot} spot
   */
  const step = (sign, name, possible, spot) => Object.assign(named(name, button(sign, () => go(spot), "quiet")), { disabled: !possible });
  const slider = h("input", { type: "range", max: String(total - 1), value: String(position), "aria-label": "Place in the table" });
  slider.onchange = () => go({ skip: Math.max(0, Math.min(slider.valueAsNumber, total - pageRows)) });
  return [
    step("«", "First page", before, {}), step("‹", "Previous page", before, { from: start, back: true }),
    step("›", "Next page", after, { from: next }), step("»", "Last page", after, { back: true }),
    h("span", {}, total >= 0 && rows.length > 0 ? `${number(position + 1)}–${number(position + rows.length)} of ${number(total)}` : `${count(rows.length, "row")} on this page`),
    page.jump && total > 5 * pageRows && slider,
  ];
}

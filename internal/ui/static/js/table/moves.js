// Where each key takes the selection, as in Excel. The table counts as whole: a move waits for the rows that it needs.
import { mostRows } from "./blocks.js";
import { latestCell } from "./edits.js";
import { blankRow, endOfRun, isBlock, isOnward, nextInBlock, selectionOf, steps } from "./selection.js";

/** @typedef {import("./selection.js").Place} Place */

/**
 * @param {number} n
 * @param {number} least
 * @param {number} most
 */
const clamp = (n, least, most) => Math.max(least, Math.min(n, most));

/**
 * @param {import("./listing.js").Listing} listing
 * @param {import("./grid.js").Parts} g
 */
export function gridMoves(listing, g) {
  const lastRow = () => g.page().rows.length - 1;
  const lastColumn = () => g.page().columns.length - 1;

  /**
   * Reports whether rows that aren't loaded lie between two that are.
   * @param {number} a
   * @param {number} b
   */
  const spansGap = (a, b) => listing.hasMore(false) && Math.min(a, b) < listing.listed() && Math.max(a, b) >= listing.listed();

  /**
   * Moves from the blank row. Going on from a row that was begun adds it.
   * @param {string} move
   * @param {number} column the one to go to, which may lie past the last
   * @param {number} tabbedFrom
   */
  function stepInBlank(move, column, tabbedFrom) {
    const [down] = steps[move];
    if (down < 0 && lastRow() >= 0) {
      const leftBlankAt = g.selected().tabbedFrom;
      return g.goTo({ ...selectionOf({ row: Math.max(0, lastRow() + 1 + down), column }), leftBlankAt: leftBlankAt < 0 ? column : leftBlankAt });
    }
    const endsRow = move === "Tab" && column > lastColumn();
    if (down > 0 || endsRow) g.addDraft();
    const place = { row: blankRow, column: endsRow ? tabbedFrom : clamp(column, 0, lastColumn()) };
    g.goTo({ ...selectionOf(place), tabbedFrom: down === 0 && !endsRow ? tabbedFrom : -1 });
  }

  /**
   * Returns the column that a move leads to. Tab passes over those that tie a row to the one above.
   * @param {number} from
   * @param {string} move
   */
  function pastTied(from, move) {
    const [, right] = steps[move];
    let column = from + right;
    while (move.endsWith("Tab") && g.tied().includes(column)) column += right;
    return column < 0 && column < from + right ? from : column;
  }

  /**
   * Moves to another cell.
   * @param {string} move
   * @param {boolean} typed whether a value was typed just before
   */
  async function step(move, typed) {
    const [down] = steps[move];
    const goesOn = typed || isOnward(move);
    // Rows have come where the typing had run past the end, and it wasn't meant for those.
    if (g.selected().beyond.row > 0 && g.selected().at.row < lastRow()) g.select({ ...selectionOf(g.selected().at), stuck: true });
    if (g.selected().stuck && goesOn || g.selected().at.row < 0 && typed) return;
    if (g.selected().at.row < 0) return g.goTo(selectionOf({ row: lastRow() < 0 ? blankRow : 0, column: 0 }));
    if (isBlock(g.selected()) && isOnward(move)) {
      const { place, wraps } = nextInBlock(g.selected(), move);
      return g.goTo(wraps && typed ? { ...g.selected(), stuck: true } : { ...g.selected(), at: place });
    }
    await listing.reach(g.selected().at.row, down);
    const { at, beyond, unfinished, leftBlankAt, detour, tabbedFrom: began } = g.selected();
    const tabbedFrom = move === "Tab" && began < 0 ? at.column : move.endsWith("Tab") ? began : -1;
    const row = at.row + beyond.row + down;
    const column = move === "Enter" && began >= 0 ? began : pastTied(at.column + beyond.column, move);
    const leavesRow = down > 0 || move === "Tab" && column > lastColumn();
    if (detour && leavesRow && goesOn) return endDetour(detour);
    if (at.row === blankRow || unfinished && leavesRow) return stepInBlank(move, column, tabbedFrom);
    if (move === "Enter" && leftBlankAt >= 0 && row > lastRow()) return stepInBlank(move, leftBlankAt, -1);
    const place = { row: clamp(row, 0, lastRow()), column: clamp(column, 0, lastColumn()) };
    if (move === "ArrowDown" && !typed && row > lastRow()) return g.goTo(selectionOf({ row: blankRow, column: place.column }));
    if (typed && (row < 0 || column < 0 || spansGap(at.row, place.row))) return g.goTo({ ...g.selected(), stuck: true });
    /** @type {(excess: number, before: number) => number} An arrow stops at the edge, and only typing runs far past it. */
    const past = (excess, before) => clamp(excess, 0, typed ? Infinity : Math.max(before, Number(goesOn)));
    const further = { row: past(row - lastRow(), beyond.row), column: move === "End" ? 0 : past(column - lastColumn(), beyond.column) };
    g.goTo({ ...selectionOf(place), beyond: further, tabbedFrom, unfinished: unfinished && down === 0, leftBlankAt: typed && down !== 0 ? -1 : leftBlankAt,
      detour: down === 0 ? detour : undefined });
  }

  /**
   * Goes back to where the typing was. If that is no listed row, it goes on in the blank one, where it overwrites nothing.
   * @param {import("./selection.js").Detour} detour
   */
  function endDetour({ row, column, tabbedFrom, unfinished }) {
    const at = row ? g.page().rows.indexOf(row) : -1;
    if (at >= 0) g.goTo({ ...selectionOf({ row: at, column }), tabbedFrom, unfinished });
    else g.startRow();
  }

  /**
   * Returns the row that Ctrl and an arrow lead to, or -1 if that is the table's edge.
   * @param {() => Place} from which may shift while rows are read
   * @param {number} sign
   */
  async function rowEndingRun(from, sign) {
    function look() {
      const { rows } = g.page();
      const length = listing.hasMore(false) && from().row < listing.listed() ? listing.listed() : rows.length;
      return endOfRun((r) => latestCell(rows[r], from().column).value !== null, from().row, sign, length);
    }
    if (look() < 0) await listing.reach(from().row, sign * mostRows);
    return look();
  }

  /**
   * Returns the place that a move with Ctrl leads to. Its row is -Infinity or Infinity for the table's first or last.
   * @param {() => Place} from
   * @param {string} move
   */
  async function farPlace(from, move) {
    const [down, right] = steps[move].map(Math.sign);
    const { row, column } = from();
    const edge = clamp(right * lastColumn(), 0, lastColumn());
    if (move === "Home" || move === "End") return { row: right * Infinity, column: edge };
    if (down) {
      const found = await rowEndingRun(from, down);
      return { row: found < 0 ? down * Infinity : found, column };
    }
    const found = endOfRun((c) => latestCell(g.page().rows[row], c).value !== null, column, right, lastColumn() + 1);
    return { row, column: found < 0 ? edge : found };
  }

  /** @param {string} move */
  async function jump(move) {
    const { at } = g.selected();
    const isToCorner = move === "Home" || move === "End";
    if (lastRow() < 0 || !g.page().rows[at.row] && !isToCorner) return step({ ArrowLeft: "Home", ArrowRight: "End" }[move] ?? move, false);
    g.addDraft();
    const { row, column } = await farPlace(() => g.selected().at, move);
    if (!Number.isFinite(row) && listing.hasMore(row < 0)) await listing.turnTo(row < 0);
    g.goTo(selectionOf({ row: lastRow() < 0 ? blankRow : clamp(row, 0, lastRow()), column }));
  }

  /**
   * Moves a block's corner.
   * @param {string} move
   * @param {boolean} far
   */
  async function stretch(move, far) {
    const corner = () => g.selected().corner;
    const [down, right] = steps[move];
    const isOpenEnded = Object.values(g.selected().through).includes(true);
    if (!g.page().rows[corner().row] || isOpenEnded && down !== 0) return;
    if (!far) await listing.reach(corner().row, down);
    const to = far ? await farPlace(corner, move) : { row: corner().row + down, column: corner().column + right };
    if (!Number.isFinite(to.row)) await listing.reach(corner().row, Math.sign(to.row) * mostRows);
    const { anchor, through: was } = g.selected();
    const place = { row: clamp(to.row, 0, lastRow()), column: clamp(to.column, 0, lastColumn()) };
    const ends = { before: to.row === -Infinity && listing.hasMore(true), after: to.row === Infinity && listing.hasMore(false) && anchor.row < listing.listed() };
    const through = Number.isFinite(to.row) ? was : ends;
    if (!spansGap(anchor.row, place.row) || through.after) g.goTo({ ...selectionOf(anchor, place), through }, place);
  }

  /**
   * Selects all the rows of some columns.
   * @param {number} left
   * @param {number} right
   */
  async function selectColumns(left, right) {
    g.addDraft();
    await listing.reach(0, -mostRows);
    await listing.reach(0, mostRows);
    if (lastRow() < 0) return;
    const all = selectionOf({ row: 0, column: left }, { row: lastRow(), column: right });
    const { at } = g.selected();
    g.select({ ...all, at: g.page().rows[at.row] ? at : all.at, through: { before: listing.hasMore(true), after: listing.hasMore(false) } });
  }

  return {
    step, jump, stretch, endDetour,
    selectAll: () => selectColumns(0, lastColumn()),
    selectColumn: () => selectColumns(g.range().left, g.range().right),
    selectRow() {
      const { anchor, corner, at } = g.selected();
      if (g.page().rows[at.row]) g.select({ ...g.selected(), anchor: { row: anchor.row, column: 0 }, corner: { row: corner.row, column: lastColumn() } });
    },
    /** @param {Place} place the one that was clicked with Shift, or dragged to */
    stretchTo(place) {
      const { anchor } = g.selected();
      if (g.page().rows[anchor.row] && g.page().rows[place.row] && !spansGap(anchor.row, place.row)) g.select(selectionOf(anchor, place));
    },
  };
}

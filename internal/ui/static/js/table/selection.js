// Which cells of a grid are selected, and what the keys that move among them are called.

/** @typedef {{row: number, column: number}} Place the row is -1 for none */

/** @typedef {{row: Row | undefined, column: number, tabbedFrom: number, unfinished: boolean}} Detour the blank row is undefined */

/** The number of the blank row, in which new rows are typed. */
export const blankRow = Infinity;

/** @type {Record<string, [down: number, right: number]>} */
export const steps = {
  ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1], PageUp: [-20, 0], PageDown: [20, 0], Home: [0, -Infinity], End: [0, Infinity],
  Tab: [0, 1], "Shift+Tab": [0, -1], Enter: [1, 0], "Shift+Enter": [-1, 0],
};

/**
 * Reports whether a move is one of those that go on to the next cell of a form or a block: Tab or Enter.
 * @param {string} move
 */
export const isOnward = (move) => /Tab|Enter/.test(move);

/**
 * Returns the name of the move that a key asks for, or nothing.
 * @param {KeyboardEvent} event
 */
export function moveOf({ key, shiftKey }) {
  if (!Object.hasOwn(steps, key)) return "";
  return isOnward(key) && shiftKey ? `Shift+${key}` : key;
}

/**
 * @param {Place} place
 * @param {Place} [opposite] the other corner of a block
 */
export function selectionOf(place, opposite = place) {
  return {
    /** The cell that typing goes to. Tab and Enter move it within a block. */
    at: place,
    /** The corner from which the block was begun, and the one that Shift moves. */
    anchor: place,
    corner: opposite,
    /** Whether the block goes on through all the rows before those that are loaded, and all after them. */
    through: { before: false, after: false },
    /** How far the typing has run past the last row and the last column. There it has no place. */
    beyond: { row: 0, column: 0 },
    /** Whether a move after typing led nowhere. Whoever types without looking would overwrite the last value. */
    stuck: false,
    /** The column in which a run of Tabs began, to which Enter goes back. It is -1 if there is none. */
    tabbedFrom: -1,
    /** Whether this is a new row that was saved half typed, so that going on from it leads to the blank row. */
    unfinished: false,
    /** The column of the blank row that was left to correct a row above it, to which Enter past the last row leads back. It is -1 if there is none. */
    leftBlankAt: -1,
    /** @type {Detour | undefined} Where the typing was before F8 led here. Going on from this row leads back there. */
    detour: undefined,
  };
}

/** @typedef {ReturnType<typeof selectionOf>} Selected */

/**
 * @param {Selected} selected
 * @returns {import("./blocks.js").Range}
 */
export function rangeOf({ anchor: a, corner: b }) {
  return { top: Math.min(a.row, b.row), bottom: Math.max(a.row, b.row), left: Math.min(a.column, b.column), right: Math.max(a.column, b.column) };
}

/** @param {Selected} selected */
export const isBlock = ({ anchor, corner }) => anchor.row !== corner.row || anchor.column !== corner.column;

/**
 * Reports whether typing has no cell to go to, although one is marked.
 * @param {Selected} selected
 */
export const isPastEnd = ({ beyond, stuck }) => stuck || beyond.row > 0 || beyond.column > 0;

/**
 * Returns the cell of a block that Tab or Enter leads to, and whether that is by starting over.
 * @param {Selected} selected
 * @param {string} move
 */
export function nextInBlock(selected, move) {
  const { top, bottom, left, right } = rangeOf(selected);
  const [height, width] = [bottom - top + 1, right - left + 1];
  const [r, c] = [selected.at.row - top, selected.at.column - left];
  const [down, across] = steps[move];
  const wanted = across ? r * width + c + across : c * height + r + down;
  const n = (wanted + height * width) % (height * width);
  const [row, column] = across ? [Math.floor(n / width), n % width] : [n % height, Math.floor(n / height)];
  return { place: { row: top + row, column: left + column }, wraps: n !== wanted };
}

/**
 * Finds where Ctrl and an arrow lead in a line of cells: to the end of a run of values, or else to the next value.
 * It returns -1 if the line ends first.
 * @param {(n: number) => boolean} hasValue
 * @param {number} from
 * @param {number} sign 1 or -1
 * @param {number} length the line's
 */
export function endOfRun(hasValue, from, sign, length) {
  const isIn = (/** @type {number} */ n) => n >= 0 && n < length;
  const inRun = hasValue(from) && isIn(from + sign) && hasValue(from + sign);
  for (let n = from + sign; isIn(n); n += sign) {
    if (hasValue(n) !== inRun) return inRun ? n - sign : n;
  }
  return -1;
}

// Draws one row of the history's graph.
import { svg } from "../dom.js";

const [laneWidth, height] = [14, 52];

/** @param {number} lane */
const x = (lane) => 14 + lane * laneWidth;

/**
 * @param {import("./lanes.js").Crossing} crossing
 * @param {number} lanes how many the whole graph has
 * @param {boolean} merge
 */
export function drawCrossing({ lane, through, from, to, cut }, lanes, merge) {
  const middle = height / 2;
  /** @type {(a: number, top: number, b: number, bottom: number, colour: number, more?: string) => Element} */
  const line = (a, top, b, bottom, colour, more = "") => {
    const bend = (top + bottom) / 2;
    return svg("path", { class: `lane-${colour % 7} ${more}`, d: `M${x(a)} ${top}C${x(a)} ${bend} ${x(b)} ${bend} ${x(b)} ${bottom}` });
  };
  return svg("svg", { class: "graph", width: x(lanes), height, "aria-hidden": "true" },
    through.map((i) => line(i, 0, i, height, i)),
    from.map((i) => line(i, 0, lane, middle, i)),
    to.map((i) => line(lane, middle, i, height, i || lane)),
    cut && line(lane, middle, lane, height - 8, lane, "cut"),
    svg("circle", { class: `lane-${lane % 7}${merge ? " merge" : ""}`, cx: x(lane), cy: middle, r: 4.5 }));
}

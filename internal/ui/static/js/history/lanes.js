// Lays commits out in lanes. All the parents that a merge brings in share one lane, from which each branches off in
// its turn, so that a merge of forty laptops is no wider than a merge of two.

/** More lanes than this are not kept open just to show where a branch began. */
export const mostLanes = 7;

/**
 * One row of the graph. The lists hold lanes.
 * @typedef {object} Crossing
 * @property {number} lane the commit's own
 * @property {number[]} through those that pass from top to bottom
 * @property {number[]} from those that come down to the commit
 * @property {number[]} to those that go down from it
 * @property {boolean} cut whether the line to its first parent is left out
 */

/**
 * @param {{commit: string, parents: string[] | null, main: boolean}[]} rows each after its children; main is the line of first parents
 * @returns {Crossing[]}
 */
export function layOut(rows) {
  const shown = new Set(rows.map((row) => row.commit));
  /** @type {Set<string>[]} the commits that each lane leads to */
  const lanes = [new Set()];
  const free = () => {
    const i = lanes.findIndex((lane, n) => n > 0 && lane.size === 0);
    return i > 0 ? i : lanes.push(new Set()) - 1;
  };
  return rows.map(({ commit, parents, main }, n) => {
    const from = lanes.flatMap((lane, i) => (lane.delete(commit) ? [i] : []));
    const through = lanes.flatMap((lane, i) => (lane.size > 0 ? [i] : []));
    const lane = main ? 0 : from.find((i) => i > 0 && lanes[i].size === 0) ?? free();
    const [first, ...others] = parents ?? [];
    const to = [];
    let cut = false;
    if (first) {
      const shared = main || first === rows[n + 1]?.commit && !rows[n + 1].main ? -1 : lanes.findIndex((l) => l.has(first));
      cut = !main && shared < 0 && first !== rows[n + 1]?.commit && (lane >= mostLanes - 2 || !shown.has(first));
      if (!cut) {
        to.push(shared < 0 ? lane : shared);
        lanes[to[0]].add(first);
      }
    }
    const brought = others.filter((parent) => shown.has(parent));
    if (brought.length > 0) {
      const spare = free();
      const bus = spare < mostLanes - 1 ? spare : lanes.findLastIndex((l) => l.size > 0);
      brought.forEach((parent) => lanes[bus].add(parent));
      to.push(bus);
    }
    return { lane, through, from, to, cut };
  });
}

# Landed rows that may be copies

After a refill, nothing says which new rows are copies of ended ones. All are one tangle, and the other side's answer deleted them all. So it deleted new work too ([A156](bugs/A156-tangle-takes-in-rows-beside-a-query.md)), and where no refill was seen it doubled rows ([A112](bugs/A112-reimported-sheet-doubled-an-edited-row.md), A183).

## Tried

- **Leave out a commit that had not heard of the ended row.** If two people renumber the same rows, each one's copies stand for the other's, and could be doubled in silence.
- **Pair an imported row with a deleted one that it resembles.** Another day's sighting is just as alike, and an answer deleted it.

## Chosen

- No answer deletes landed rows because they may be copies. The refusal offers the landed side, or the reverts of the refill. `revert --table` came with it, so that those leave the rest of each commit alone.
- An import with made-up keys that follows the revert of one counts as a refill.
- The revert of an import that waits beside a landed copy is refused ([A230](bugs/A230-waiting-copy-reverted-after-the-landed-one.md)). A pull's answer records which copy stays, and a revert does not.
- Two branches with a tangle in one table are reviewed one at a time, unless the answer is `ours`. Their order had decided the rows in three of the model's open stories.

In plain sweeps of the model, refused answers of `theirs` rose from 1 in 53 to 47 in 323, with the refusals over drops. Syncs that hold work stayed near 17%. A sweep allows 5% of refusals. For a while those that name a way on were measured apart, and could be 20%. The player now [takes those ways](checkers-looked-at-again.md).

## Naming the reverts

The first try named each commit that made or ended a row of the tangle. It missed the later deletion of a copy, so the revert clashed. It also named a colleague's typed sample and a deletion that still waited, and to follow it deleted both. It now follows the refill's rows forward, only in tables that have both ended and new rows, and leaves out typed rows and held work. A revert may still ask, as when the table has got a new key since.

## A revert of some tables

Most readers of a revert only use it to ask more, so they take a partial one for a whole one. Those that take a reverted commit to be gone go by `RevertedAmong`, which counts only whole ones, and counts leave it out table by table. A whole revert after a partial one asks about each count that is already undone.

## Left

A restore that ends a query's row still makes its deletion of a typed row wait in the same tangle (`tangle-of-a-restore-takes-in-a-typed-site`). That loses nothing, and to tell the two apart would be a finer guess.

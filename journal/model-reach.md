# Teaching the model what it couldn't reach

## The method

Whoever taught it changed nothing in the merge. What it demands comes from the promises and from `docs/merging.md`, `keys.md`, `counts.md` and `review.md`.

Most of the work needed no new rule. Rows have true names, so a jar under a third sample, or a note on another site, breaks the one rule as it stands. The stories only had to get there. Three things are not in a commit's diff, and are now recorded beside it:

| trace | what follows from it |
| --- | --- |
| A count was emptied, and as many were added again. | Nobody's emptying or deletion removes those sightings without a conflict row, and there is something to commit. |
| A foreign key's action removed a child, or its reference. | That doesn't reach `main` while the parent's deletion waits. |
| A reference was set to NULL by hand. | It clashes with another parent, as any emptied cell does with a value. |

The new stories are behind `sweep --about`. Adding them to the list of features would have changed the story of every seed. The text of the seeds 0 to 19,999 has the same hash as before.

## It catches the bugs of 0.3.0

I copied `internal/lab/model` and `cmd/lab/model.go` into a checkout of 62ddca3f, where they compile unchanged. Each of these stories fails there, and passes today. They are in `found.txt`.

| bug | story | at 62ddca3f |
| --- | --- | --- |
| M1 | `survey child-key plots; ann rehome jar1 2; bob rehome jar1 3; end: all-ours` | `strayed` |
| M2 | `ann zero site1; bob recount site1, edit site1 w; end: all-ours` | `lost` |
| M2 | `bob recount site1` | `lost`, with nothing to commit |
| M3 | `ann renumber sites worded; bob edit site2 w; end: all-ours` | `strayed` |
| M3 | `ann reorder sites join; bob edit site1 w; end: all-ours` | `strayed` |
| M5 | `survey by-code nocase; ann rehome sample1 2; bob respell site1; ann merge bob: all-ours` | `back` |
| M25 | `ann renumber sites batches; bob sample site2; end: all-ours` | `strayed` |
| R5 | `survey set-null; ann edit site1; bob delete site1; end: all-ours` | `halved` |

The searches find them unaided. These are the new spaces with up to two moves, as CI plays them:

| space | stories at 62ddca3f | failed there | stories today | failed today |
| --- | --- | --- | --- | --- |
| `pairs` | 179 | 6 | 215 | 0 |
| `collations` | 552 | 2 | 544 | 0 |
| `actions` | 474 | 4 | 478 | 0 |
| `rebuilds` | 451 | 46 | 477 | 0 |
| `statements` | 299 | 20 | 373 | 0 |

Of the seeds 1 to 300 about all five, 42 failed at 62ddca3f.

## What it then found

These sweeps had the merge as it was after the fixes of those bugs.

| about | seeds | failed |
| --- | --- | --- |
| all five | 1 to 5,600, and 10,000 to 17,999 | 28 |
| `actions`, `collations`, `pairs` | 1 to 6,000 | 2 |
| `rebuilds`, `statements` | 30,000 to 34,999 | 18 |

Five were the model's mistakes. The rest that were shrunk have seven causes, each shown on the real program. 0.3.0 has them all.

| bug | what goes wrong |
| --- | --- |
| R56 | A rebuild that leaves no record waits for review, while its children's new references land. |
| R57 | A count that clashes at its old number holds all of its sync, and isn't listed. |
| M54 | A table that was rebuilt through a view and then renamed is taken for dropped. |
| M61 | A row that is typed under a key which a refill has freed takes a colleague's edit. |
| M62 | Moves that a rebuild has undone in the same commit still take a new child along. |
| M65 | After a refill is restored or reverted, keeping a colleague's work leaves a row twice. |
| R68 | A cascade lands before its cause, if another child has been moved to that key. |

## Wrong guesses

- I first called a cascade `halved` if any of the parent's changes waited. Somebody else's held change of that site then got the blame. It must be the deletion that waits.
- A count that is back at its old number looks the same whether that work has landed, waits or was turned down. So it may wait with any hold of its commit, and is forgotten once a decision is about its row.
- A number that is typed, emptied and added again in one commit is an addition. The model went on calling it typed.

That last one holds only if the count was empty before the commit. From 3, typing 16 and recounting it sets the count.

The fifth mistake was about two people who insert one key, which makes one row. The model joined their names only when a conflict row showed both. If the table is dropped meanwhile, the answer that brings it back now joins them.

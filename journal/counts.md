# Only additions add

This replaces [acts.md](acts.md). docs/counts.md has the rule as users meet it.

## The problem

Every change of a `COUNTER` was read as an addition. Two people who both corrected 150 to 15 got −120, with exit 0. So did a count that was corrected in the table and in a file, or a slip that its author
corrected while a curator rejected it. The merge tried to see through such cases by summing the "acts" behind each side and redoing the shared ones in the base, with eight kinds of correction where that was unsound.
Counting once took 2,554 lines and 11 of the merge's last 40 fixes, and every new sweep of seeds found another case.

## Options

| option | why not, or why |
| --- | --- |
| Go on mending the sum of acts | It can't see that two typed values are one correction, since nothing records that |
| A count as a set of named increments | It is one already, with commits as the names. A typed value names no increment |
| Clash only if both sides went back over a count, and still add typed values | A trial of it removed 1,850 lines and added 233. But 15 and 15 still give −120 |
| A stamp beside the count, renewed by each value that is typed | A search of one cell's small histories found a wrong merge for it |
| The commit that holds a row back subtracts what the row added | The same search found a wrong merge, since whoever has that addition may have corrected it already |
| **Only `n = n + x` adds, and whatever leaves commits out sets the count only for those who have them** | Chosen. That search found no wrong merge in 6.6 million |

## Record the additions, and nothing else

The obvious way is to mark each commit that sets a count. Then every way of changing a cell must remember to mark it, and one that forgets is read as an addition. So it is the other way round (3ef8aab).
A commit records how much `n = n + x` added to each cell. A side has only added if its change since the base equals the sum of its additions that still stand. Anything else leaves a difference, whether or not the code
has heard of it: a file, a revert, a commit of format 2. A value that was typed and then held back leaves none, so it needs no bookkeeping at all.

Only additions that were left out need any: by a hold, a rejection, a revert or an answer. Those are read from what the commits record anyway.

The price is that a side can come back to the base's number. It empties a tally of 3 and counts 3 again, and then no diff shows the row. `counts/cancelled.go` looks for that.

## Wrong guesses

| guess | what showed it | now |
| --- | --- | --- |
| The folder's seal tells a copy from the original | Every sync writes the seal anew, and a kill at that moment turned additions into sets | A file of its own tells (8ec0f3d) |
| `add` is safe wherever both sides inserted the row | A row that a decision or a hold had brought back was added to itself. So was one that a revert brought back | It is refused if both sides may have revived the row (29a3ae1, fc63ffd) |
| An amount depends on the count only if it names it | `n = n - (SELECT x.n - 15 FROM c x)` on two laptops gave −120 again | An amount from a query that reads the table again sets the count (96f51ad) |
| Two equal decisions are one if nobody wrote the row | Curators who agreed clashed over the count, because one had edited another cell | It goes by the cell (2712ab9) |
| A side that is back at the base's number is safe beside one that only added | A copied folder committed a slip, and then took it off. The original's slip landed, and the correction was gone | They clash if the first side has a copy's additions |
| Two equal answers agree if one was only about commits that both sides have | Three people each inserted a 1. Two of them added another's, and one of those was held at home. The total stayed 2 | Work that has been held since doesn't count as common |
| Each backlog can walk the commits since its own base | With 1,200 laptops that each have another base, that took 8 ms a backlog | One window of the graph serves all, at 0.7 ms (410de7c) |

## What it costs in clashes

`lab season` plays syncs every third day and a review every seventh, with the product's own merges and splits. Before is e862b83 and after is 123e81b, with one seed each and `--new-rows 5`.

Without counts nothing changes. These are 300 laptops for 84 days, which is 8,400 syncs:

| each backlog corrects one of | clashes before | clashes after |
| --- | --- | --- |
| 1,000 rows | 2,077 | 2,077 |
| 6,000 rows | 438 | 438 |

For tallies, each backlog also changes one of 100 `COUNTER`s: `--laptops 60 --days 42 --hot-rows 6000 --tallies 100`, which is 840 syncs. The old program was given the same season (1e33f11), without the answer `add`.
In every run 7 or 8 of the clashes are over plain cells.

| how the tally is changed | clashes before | clashes after | of those, `add` settles | total before | total after |
| --- | --- | --- | --- | --- | --- |
| always `n = n + 1` | 8 | 8 | | right | right |
| 2% type one more than they see | 8 | 20 | 13 | right | right |
| 10% type one more than they see | 8 | 87 | 70 | right | right |
| 10% import that from a file | 8 | 87 | 70 | right | right |
| 10% type the true total (`--recounts`) | 8 | 49 | not used | 788 for 751 sightings | 745 for 745 |

So people who add lose nothing, and each typed total in a busy count costs about one question. In return, a recount no longer inflates the total in silence. A survey whose people mostly type totals should use an `INTEGER`.

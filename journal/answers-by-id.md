# Answers go by the rows' IDs

This ends R105, O60, K22 and K24.

## Finding a row

An answer must find one row in the sides and in the working set, under whichever keys. That took routes through the recorded moves, and a test of likeness wherever a trail was cut: `bridge.go` had 330 lines.
A row is now sought under the key that it had, then under its first, and then under the keys of the moved rows in one diff, which is read once for a statement. Each candidate is checked by its ID, so a stale hint does no harm.

I made three mistakes.

- I keyed the list of edits by hand on the first key alone. A new row under a renumbered row's old key then shared its entries, and two scripts failed.
- I stopped noting the keys of a tangle's rows, taking that for part of the moves. Two curators' answers about one tangle then no longer met. The note is back.
- `both` for a row that each side has under another key must give one of them a new ID. The next answer then found that row in neither side, and deleted it. The new ID is derived from the old, so it can be recognised.

## A parent and its children (R105)

A curator kept a parent that a sync had deleted, and its children stayed deleted, since nobody else had changed them.

| design | why not, or why |
| --- | --- |
| A conflict row for each child | Tried twice for 0.4.0: see [its entry](bugs/R105-kept-parents-children-stay-deleted.md). One site gives thousands, and without IDs a moved child was doubled |
| Make the children members of a tangle | The merge would read every child of every deleted parent that clashes, and would still miss a parent that a new child brings back. Not built |
| **Bring them back with the answer** | Chosen. It works for every kind of conflict, in both directions, and for `SET NULL` |

A child comes back if the base and the side with the parent have it, the other side lacks it, and no conflict row of its own or edit has dealt with it. One that was deleted by hand before its parent comes back too, and is named.
While the conflict is open the tables lack the children, and the conflict row doesn't list them. If the foreign key was dropped again after the cascade, nothing ties them to their parent any more, and they stay deleted.

## Two rows under one key

The page kept both by a script of SQL, which inserted their row anew and told children apart by likeness, in 546 lines. The author was told that the other row had won. With IDs it would have been worse: the row that stayed would have kept both births,
so that later work on theirs reached ours. It is now an answer, in about 240 lines. A child with the parent in its key is parted with it, which the script refused.

## An older release's open merge (O60)

Continuing one needed the old moves, a guess at what had been edited, and a converter for the first format. Now its sources are merged again, and a row that shows the same three sides gets its old answer.
Carrying edits by hand over by key was the other choice, but a renumbering by 0.1.0 reads as a deletion and a new row, which is O60 itself. So they go on a branch. The price is that the curator makes them again, and that counts which 0.1.0 had added up silently are asked about.

## A laptop whose review waits (K22, K24)

Such a laptop goes on only if it has done nothing but decide. That was worked out by making each merge again and comparing rows, which missed another cell of a decided row, and any row of a table whose column was decided.
The open merge knows whether it was edited, so its commit now records that. A merge of an older release counts as edited.

## The needless clashes

R2, R21, M92, R64, R103 and C2 are as they were. Each would need a case of its own.

## Two decisions that meet

The model found two ways past the check of decisions, and both came of a base that lacks a row.

- A rejected write of one cell put that cell in doubt, which marks nothing where the row is missing. An answer that had brought the row back then landed unasked, also in 0.4.0. Such a doubt is now about the row's existence too.
- Where two curators had settled a refill differently, the stand-in that the base gets for a row hid that the row was new. It had a conflict row apart from the tangle, and two answers left it there twice.

## What is shown of an answer

Three displays still went by key, or by the moment of the clash.

- A row that only got another key was "deleted" and "brought back", in `resolve` and on the page's buttons. Taking the number of moves from that of deletions would be wrong where a row moves onto a deleted one's key. So `table.WithoutMoves` strikes out both ends of each move, and what is left came or went.
- A cell whose row a later branch had deleted was logged with a result. That is now NULL, if our row's ID is found under no key. The log's `ours` stays the value that clashed, since two curators' decisions are compared by their sides.
- `trail_held` listed the unchanged children of a replaced parent, and the count didn't. Counting them would make the lander read every such child. The parent is always listed, so I removed the search for its children.

## Four stories of 100,000

A sweep from seed 395000001 failed four stories.

| seed | at fault | cause |
| --- | --- | --- |
| 395050684 | the merge | One side dropped the samples, and renumbered the sites by a rebuild without a column. The other only altered the samples, so no child had changed, and the sites landed. Keeping the samples then brought an old site back beside its copy. A table in question now counts as all changed, as one that is taken whole did, so the two clash whole |
| 395070132 | an answer | An answer for a later branch put old rows in the place of a refill's copies. The earlier branch's tangle had never had one of those rows, and no longer showed its copy. `theirs` there removed it unseen. That is now refused. My first check skipped `resolve --theirs`, which lost the row just as well |
| 395038179 | the model | The curator's own answer to a foreign key brought a site back, while its deletion waited. The model records no decision about a fact that only waits, and later called the site back. The tables are right |
| 395011828 | the model | At a rejection it takes a replaced site and its replacement for two inserts of one row, and then reads the new parent as the old. With that join switched off, the story passes, as do both answers after it |

The third was judged by reading alone. Both have since been played, and [the model is corrected](model-identity.md#the-sweeps-for-050).

A second sweep found these.

| seed | at fault | cause |
| --- | --- | --- |
| 397002312 | an answer | A site came back without its sample. The cascade had listed the sample, but a rebuild had since put a copy in its place. Any query's row now counts as taken, if a cascade has reached its table. So one that was deleted by hand can come back too |
| 397046846 | the listing | A later branch had rebuilt a tangle's rows, so its `ours` showed none. Showing the query's rows that had their keys missed a copy under another key. So where a table has lost one of ours, `ours` shows all that a query has added to it in this merge, or all new rows if the lost one was a copy. It may thus show too many, and it keeps them all |
| 397076973 | the model | `ours` for an orphan brings its parent back with a NULL, and so drops their `NOT NULL`. That is the rule, and the answer says so. The model lets only a `not_null` conflict's answer do that |

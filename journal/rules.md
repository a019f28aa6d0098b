# Rules, and rejecting work

**Partly replaced by [rule-conflicts.md](rule-conflicts.md) and [decisions.md](decisions.md).** A rule now gives conflict rows, `most-rows` lets new rows land, and there are no verdicts. Where rules live, and how rows are counted, still stand.

A mistyped `WHERE` emptied everyone's table with "up to date", and following the review guide landed 117,357 deletions that nothing mentioned and nobody could refuse.

## Where rules live

| option | cost |
| --- | --- |
| a field of the catalog, like views | about 20 places assemble a catalog and would each have to carry it, plus a merge, a conflict row, a diff, a restore and a split of its own |
| the manifest | not committed, not known offline, and a second thing to swap |
| **a table, `trail_rules`** | three lines to allow the name and leave it out of `tables` and `schema`, a guard against `ALTER` and `DROP`, and a check at commit |

The first two were counted, not built. The table has fixed ids, so two laptops' first rules merge as one table. A list is one cell, so two curators who change `curators` at once
get a conflict row. A row for each address would merge them silently, and could leave none.

## What a breach holds

All of a sync's changes to the table, not just the rows past the limit. Someone who empties a table and imports it again under new keys would otherwise have the inserts land
and the deletes wait, and a rejection would leave every row doubled.

Who is judged is harder than the tip's author. Laptops are shared, so a curator's commit may sit on top of someone's mistake. A curator therefore vouches only for their own commits and
for the later parents of their merges. That is why a review never fast-forwards: the accepted work would reach the lander with no curator in it, and be held again.

## Rejecting

Deleting the branch is the obvious way, and fails under `hold backlog`: the owner still has the commits, and the next sync sends them again. It also has nowhere to keep the reason.
A rejection is instead a merge commit with the shared branch's tables. The branch closes as any other does, the owner's sync takes the work back by an ordinary merge, and later
counts on the same rows stand.

Its price was not obvious. If another curator accepts the same branch meanwhile, both sides have its commits, so the base has its changes and the rejection is the only change since:
it would win in silence. Both commits now record their verdict, and where those differ the rows are unknown in the base, and clash.

A second trap showed only by trying it. An owner who hears of a rejection tends to revert their commit. The rejection had undone the commit that held the rows, which is another act,
so the counts were taken away twice. Those cells now clash. An import of which nothing landed is recorded as undone, or its file would bring in nothing ever after.

## Counting rows

A diff of the head before and after a sync would read what the sync has just written, 280 MB after a morning. Commits record their counts instead, in about 7 bytes, and a sync adds those up.

A commit that holds a table whole never used to read all of its changes. Commit of a 2-million-row table, CPU seconds:

| change | before | counting afterwards | counting first, if 8 sampled rows all differ or the size has halved |
| --- | --- | --- | --- |
| every row updated | 0.61 | 1.08 | 0.55 |
| 70% deleted | 0.27 | 0.63 | 0.43 |
| 99% deleted | 0.03 | 0.14 | 0.14 |
| one row | 0.01 | 0.01 | 0.01 |

Counting first spares the edits that were built and thrown away. A mass delete still pays about 0.1 s, and that is the commit whose count matters most.

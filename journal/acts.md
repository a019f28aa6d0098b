# One act counts once

**Replaced by [counts.md](counts.md).** The sum of acts that this describes is gone.

A `COUNTER` merges as ours + theirs − base. That is right for two counts and wrong for one act done twice: two laptops that reverted a +5
on 10 ended with 5, and exit 0. Restores, imports, backfills and two curators' equal decisions did the same. The values can't tell the two
cases apart, so something has to be recorded. Timings are from a shared 32-core machine at a load of about 80.

## What to record

| option | why not, or why |
| --- | --- |
| an id on the commit, such as "revert of C" | A restore from before C has another id and undoes C too. So does a revert of the merge that brought C |
| a range of commits for each act | Two ranges intersect neatly by merge bases. Two restores on one side, or a revert of a revert, don't |
| a hidden table of acts, merged like any other | The simplest merge. But every merge commit would send its changed nodes, and it never shrinks |
| a generation for each act, where the highest wins | Independent of order, but it disagrees with the three-way merge of the same commit's other cells |
| **a sum: each commit records how often it did other commits' acts, or a file's** | chosen |

The first four were only worked through on paper. In the sum, a revert of C is −C, and also minus whatever C recorded. Reverting that is +C,
so no case needs a rule of its own. A side's sum since the base comes from its commits, and what has the same sign on both sides is shared. The merge
commit records the opposite of that, so a third laptop sees it once. `revert` is the same merge with C as its base, which is how it knows "already undone".

A restore lists its commits, 33 bytes each, and not its two ends. The commit that it came from may never reach another laptop.

## Put the act in the base

I first meant to correct each counter by the shared amount. But a revert also brings back rows and tables, and a row that both sides
have inserted clashes on every counter. Doing the shared act in the base, with the ordinary merge, covers rows, keys and definitions at once,
and the row merge knows nothing of acts. Where it is only a guess that two things are one, the base gets the marker that equals nothing, and the sides clash:

- two files from one export, which may be two saves or two people's copies. Equal edits prove nothing here: both may have seen one heron;
- a copy from a commit that neither side has;
- a count that one side takes back and the other has since decided on.

At first every new row of such files clashed. But copies of one workbook with their own new rows are the everyday case, and `resolve --ours`
would drop one person's rows. Now only rows that differ in at most one cell do. A new row that was edited in two cells between saves is taken for another row.

A new row whose typed key a later save corrects was added twice, if two laptops each imported one save. One of 500 random stories through the command line found it.
Two people's copies are full of rows that differ in one key column, so such a pair clashes only if one file repeats all the other's remaining edits, or that has just this row.

A file that lost its label, and had every row edited, looked like no export at all, and its +5 was added to the earlier save's. Such a file is now akin to any other of its table.

## Two curators

Each side's *view* is the common work with its decisions and nothing else: take its merge commits, and undo the ordinary commits in them that the
other side lacks. Where the views agree, that is the base. This replaced adding up each side's later counts, which lost track at a removed row,
a NULL or a rebuild. It is needed with one base too: two laptops that each turned down a third's +8 took it away twice.

Two curators may also each count one more in another row while their merges are open, and that is two. I first trusted the views only at the places that
the conflict rows named. With random migrations, 11 of 400 pairs of equal decisions then clashed or failed. After widening the rule, 33 of 2,000 still did,
and at least one of those changed counts in silence, in a table that was renamed and rebuilt. So the fact is recorded: a merge commit says whether anything but decisions touched
a table with a counter. If either says no, the views are trusted everywhere. That gave 0 of 2,000.

## What a change meant

Two values set in an `INTEGER` clashed, unless both laptops first pulled a change to `COUNTER`: then they were added. Each change is now read under the
type that its commit had. A backfill after a shared `ADD COLUMN` looks just like counting, so SQL records an `UPDATE` that works a counter out
without reading it. Equal backfills clash and aren't taken as one, since two laptops that each recount their own new row agree on 11 when the truth is 12.
A constant (`SET n = 7`) stays a count, as in the grid.

## Keeping it off the hot path

Their commits are read anyway, but ours since a stale base are thousands. Two rare things on our side alone matter: a copy from another branch, and a change
to a counter's definition. So each commit carries how many such commits are behind it, and equal numbers in ours and the base rule them out.

| | before | after |
| --- | --- | --- |
| trying 360 backlogs without acts (`BenchmarkFleet/TryAdd`), median of each of three runs | 1.73, 1.72, 1.70 ms | 1.78, 1.83, 1.73 ms |
| its allocations | 1.802 million | 1.802 million |

Imports are acts, and a real storm is full of them. Summing our acts again for each of 1,000 small backlogs with five imports took 2.4 to 3.2 s, against 0.05 s
without imports. A list of the files seen so far brought that to 0.2 s.

## What the random test found

In `counting_test.go` each sighting adds its own power of four, so the tables show how often each was counted. The model knows only votes for and against,
and who had seen which. It failed in 10 of its first 200 histories, and in 18 of 1,500 after the first fix, not always by the merge's fault:

- Over several bases, each side had taken away what the bases did twice, and the sum kept both. The tables were right, and a *later* revert went wrong.
- With a restore of one table, "do C everywhere, undo it here" ran in the wrong order, and left a row in the base. Each such table now has its own plan.
- My model was too strict where one laptop undoes and another redoes at once. Either result is a three-way merge's, and neither is a double count.

Faults put back, and how many of the 60 default histories then fail:

| fault | fail |
| --- | --- |
| a merge ignores acts | 25 |
| a restore records nothing | 23 |
| a revert ignores what is already undone | 15 |
| a merge doesn't record what it counted once | 9 |
| a change is read under the type at the merge | 5 |
| what several bases did twice is taken away twice | 4 |
| decisions are not compared | 3 |
| no mark for a copy; none for a change of type | 3; 2 |

## What a sum of acts can't see

One history in thousands dropped a count after a restore from another branch. The merge was right: the restore had copied a curator's decision against that count,
and merging the curator's branch gives the same. The model took a restore for a vote only where it changed a count. But asking what else a copied decision
can do found a real fault. A decision is in no sum, and the commit that made it may never arrive. `removals_test.go` takes one count away in 16 ways on each side:
72 of the 256 pairs took it away twice, with exit 0. A count now clashes if one side changed it in a copy of unknown commits, and the other undid it, decided on it, or has
such a copy too. Marking the restore's counts as unsure was rejected, since every `restore --from origin/main` would then clash with the next sync.

Two thousand fresh seeds gave three more, all in how a base is built:

| fault | now |
| --- | --- |
| Shared acts removed a row that the base lacked, which did nothing, and then added it. Counts can go below zero for a while, and rows can't | such pairs are left out. Joining adjacent patches, which I tried first, mended one history of four |
| Two bases clashed in a cell, the tables held the first one's value, and a third base removed that row cleanly | the cell is unknown before the third is merged |
| A copied count was decided on by the side that had the original, or a file's count by one of two sides that imported it | it clashes, as it did when the copier had decided |

## When a decision overrules the sum

A decision gives a value, and doesn't say which acts are in it. In seven random histories it went against the sum: `revert` then refused a commit as already undone,
and `import` passed over a file whose count the curator had dropped, or added again one that was kept. I had taken this for a fault of restores from other branches, but a revert is enough.
Correcting the sum at the decision can't work, since a file has many counts, the decision is about one, and a typed number names no act. So such a count now clashes.
For an import it takes a revert or a restore of an import of that count, as well as the decision. Otherwise every later save of a sheet would ask again what a curator had simply turned down.

One of 2,500 fresh histories showed the same in a plain merge or revert: the sides' sums for a commit differed, so nothing was shared, and a count that a decision had kept was added again.
A decided count now clashes whenever reverts or restores on both sides name its commit. The next 2,500 gave one where `revert` passed over a count that a
*copied* decision had kept. That clashes too.

Another history had no decision. A copy of a count against an undoing of it gives "kept" or "gone" by the order of the merges, and both are fair. But a base joined from three
ancestors had one order of its own, which then picked between two sides that differed. Where the bases differ in their copies, they are now joined starting from each, and a count that varies is unknown.

What is left: a restore that copied a decision from a branch which this laptop never got is invisible to `import`. And more than three bases have orders that aren't tried.

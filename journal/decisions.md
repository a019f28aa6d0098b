# A decision is a write

## The problem

A three-way merge sees only values, and "keep ours" changes none. Three scripts lost a curator's decision in silence. In one, Ines kept a value while Tom took the other, and Tom's won because only his was a change.
In another, a decided row was held for a clash in another cell, so the decision landed without what it had decided. A rejection on a stick could also take back work that `main` had, since the base had that work too.

## Options

| option | why not, or why |
| --- | --- |
| The commit that holds rows back lists the cells whose base is unknown, as in format 2 | It was the source of several faults in [held-rows.md](held-rows.md), and it still can't put back a decision that changed nothing |
| A decision clashes with any change that hasn't seen it | Every stale laptop's edit of a settled cell would wait, and so would additions beside a value that was turned down. Not built |
| **Make the base unknown where two decisions meet, and never put a decided row back** | Chosen (880e635) |

An unknown base needs no new kind of conflict. The sides clash there unless they are equal, and the rest of the merge knows nothing of decisions. If a decided row must wait, all of that sync waits.
That is rare, since a curator's sync is mostly just the review.

## Where the base is made unknown

All of it is in `merge/dispute`, and goes through one marker (fc63ffd).

1. Both sides have answered about one place. An answer that takes a table whole, or accepts held work, covers the other side's answers about its rows.
2. One side turned work down, and the other chose a merge that has it.
3. A commit from elsewhere takes out work that `main` has. The merge that asks about it records that, so that home asks once.
4. One side writes held rows again, and the other went on with them before it heard of the hold.

## Two decisions that agree

I tried the simplest rule, an unknown base wherever two decisions meet, agreed or not. It saved about 50 lines, and seven of the merge's stories then clashed. Among them were two curators who settle a count alike and go on counting,
which is meant to be no clash. So for a cell the base gets the agreed value. For a whole row it stays unknown, and two stories now clash that didn't.

Agreeing pairs must be marked before the others. With three curators, an agreed pair overwrote the mark of a pair that differed, and the outcome depended on the names of the branches.

## The fourth place

The exhaustive search of the model found it, in stories of three or four steps. Ben edits a row, Ana merges his work by hand and decides against it or reverts it, and Ben's own sync is then held.
Ana's side now has the value that the hold put back, so the commit that writes Ben's row again merges cleanly over her word.

| tried | what happened |
| --- | --- |
| Mark all that the held commit writes (2b2769f) | Two copies of one folder made pure additions clash, in the test of a team's random edits |
| Mark all that Ana's commit wrote, if it touches a held row (1a2cfbd) | The simulation's failures rose from 0.6% to 2.3% of seeds. An unrelated new table got a conflict whose `theirs` dropped it |
| **Mark her decisions about held rows, and her edits that equal the base** (4851196) | Chosen. Any other edit of hers clashes by itself |

Asking the graph about each of our commits made a week of the season take 40 s, against 25 s with a quick test first and none of it in a split's own trial (123e81b).

A lander has the same blind spot. It joins later work with the held rows if that work touches them, and it used to ask the net change. An edit that is reverted and made again has none, and neither has a decision for the held value.
So it now asks each commit.

## What format 2 stored

Its splits may have put decided rows back, and may list unknown cells. `dispute/format2.go` reads both, and `laptop/released2_reviews_test.go` settles small surveys that 0.2.0 left in the middle of a review.

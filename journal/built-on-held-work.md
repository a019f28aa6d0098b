# Work that is built on held work

A crew's laptops go on from each other's commits, and hear of a hold days later. The lander had two answers for such work: join it with the review and split again, or hold all of it. It took the second whenever a member had written over a colleague's held value or answered for it, and every later sync of the crew then waited too.

## The rule

Work is joined with every review that it bears on, and split again. A review whose values the join would erase stays, and the work is split beside it. A member is never asked the curator's question. On a carrier, held rows that the crew has gone on with stay until they are decided.

That ended B5, B13, Y6, Y7, Y11, Y13, G46, G57 and G58.

## Options

| option | result |
| --- | --- |
| A second branch with only the later edits | Not built. Its base has the first branch's additions, so its counts clash, and one curator can reject what another takes, as in B5 |
| A second branch that is joined with the first | Taken. A review of it is as it was when all of the sync waited |
| Join it with just the reviews that it touches | Tried. `crews-weeks-hold-only-their-clashes` then asked about plain additions in 7 of 15 weeks. A branch lacked a link of a row's chain, or stayed after its rows were taken over, or had its holds merged out of order. It is now joined with every review that it has not heard of, and those stay too |
| Hold every row that the two have in common | Tried. A revert of a held row then left a branch that changed nothing. Only clashes and rows that refer to held ones wait |
| Look for the overwriting edit in the backlog alone | Not enough. That edit lands with its split, and the next sync would be joined and erase the value |
| Always join a laptop that lacks the overwriting edit | Tried. The landed edit can leave the row with no known base, and that sync then waited whole. It is now split beside the review too |
| Split on a carrier | Not built. See [one-judge.md](one-judge.md) |
| Always keep held rows on a carrier | Not built. Syncs that never touched them would move the branch under a curator |

## A cost test whose workload changed

`TestALoadIsNotReadAgainForEachReviewThatWaits`, in `internal/data/merge/cost_held_test.go`, lets a lander read twice as many chunks beside twelve reviews as beside one. Until afd8ad34 its stick merged each laptop's own commit. With that commit's fix, this workload read 5 chunks beside one review and 49 beside twelve, and failed.

It read the same at five times the load, so the load was not being read again. The ratio was at fault: each further review cost four reads, against a base of only five. The stick now merges each laptop's review branch, and the bound is as it was. This test no longer covers those four reads a review.

## What is left

- An answer between crewmates about a row that a rule holds still makes its sync wait whole, since a decided row is never put back. V27 has the same cause.
- An edit of a colleague's held value waits whole once the laptop's history has that review, as after a join on the stick.
- R64 stays a question. An addition on top of a rejected one may be its correction, and nothing recorded tells the two apart.
- G60, O70, O74 and I45 are about side branches and restores, which this rule doesn't reach.

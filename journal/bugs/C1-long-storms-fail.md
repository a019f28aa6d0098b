# C1. Long storms fail by the check's own mistakes

This is partly mended. [ledger.md](../ledger.md#what-became-of-those-failures) goes through each seed that failed, and has 20 more storms.

**Found by** the first pass of testing, a model. The cases with a seed showed on fresh seeds of the storms and the simulation.

## Mended

| the check's mistake | fix | shown by |
| --- | --- | --- |
| The storm's people took any conflict row without a place for a rule's, and tried it 20 times. | They answer a `cell` conflict in `trail_keys`. Any other such row fails the storm at once. | |
| The ledger knew no `trail_keys`. | A rule may ask about that table only if somebody who is no curator has answered a conflict row in it. | Seed 7000014 of the simulation at 41c0efc6, and two tales |
| The judge held a sync's head against branches that it fetched later. | A sync may lack work that a review or a rejection brought in after that head. | `TestASyncMayLackOnlyWorkThatWaitedForReview` |
| Whoever had only answered in a held row was not its author. | An answer counts as a write. | Storm 21019, `TestWhoeverAnsweredInARowMayBeNamedAsItsAuthor` |
| The simulation took a sync's empty record, which dropped an unread entry, for its work. | Such a record lands nothing. | Seed 7001019 at 41c0efc6 |
| It judged a carried tip by a branch that another laptop made during the sync. | It goes by the branches as the sync began. | Seed 7002861 at 41c0efc6 |
| It missed a tip that goes home inside a member's answer. | It looks into the entries of the queue. | Seed 7110958, with all parts |
| The ledger knew that a member's edit of waiting work waits whole, but not that her answer does. | An answer is a cause if it drops a colleague's write or decision that waits, and that no shared branch has. | Seeds 7102708, 7103406 and 7113277 with all parts, `ledger/waiting_test.go` and `TestAnAnswerMayWaitWholeOnlyIfItDropsWorkThatWaits` |

Each of these excuses more than before. The mutations `carry`, `unknown` and `ticket-unknown` are still caught by their seeds.

A second reader, a model, tried to pass a wrong result through each of the first seven. Two let one through, and are narrower now:

- A review that was made on an older `main` excused a sync that lacked landed work. Work that its own sync or any fetch saw land by itself is no longer excused (`TestAReviewExcusesNoLackOfWorkThatHadLanded`).
- Whoever had ever answered in a row passed for the author of what was held there later. An answer that had landed before the hold no longer counts.

## Open

The ledger may take a rejection for a decision about a cell's old writes, and so say falsely that a side was picked. It may also miss that a curator had answered a row for another source.
Neither showed in 16 long storms that were judged, nor in 16,000 fresh seeds of the simulation. A cure would excuse a picked side, and I had no failing record to hold it against, so I changed nothing.

Of those seeds, 6,000 were ordinary ones from 7000000, and 10,000 were about curating, from 7100000 and 7110000. Sixteen failed: the six false alarms of the kinds above, and ten in which a sync waited whole with no cause that the ledger knows.
Each of the ten was held by the guard against settling somebody else's waiting work, and lost nothing. 7005993 became [G50](G50-merge-of-main-waited-beside-a-colleagues.md).
Six of them still failed at c7eade85, with `-only north,stick,rules,rejections,typed`. Three were the false alarm in the table's last row. The holds in 7103409, 7104054 and 7111133 are needless, and those seeds still fail: see [G60](G60-merge-of-a-side-branch-waits-beside-a-colleagues.md).

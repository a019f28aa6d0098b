# An answer gives what its conflict row showed

This ends W13 and R107, and replaces the page's own checks. It changes one rule of [review-turns.md](review-turns.md).

## The problem

A review of many merges its branches in turn, and each conflict row had the sides of its own turn. Whatever later turns did went on top. So Ana deleted a row, Ben typed 30 and Dan 40, and "Before" on Ben's card showed 5 and stored 40: with the row back,
Dan's change merged cleanly. A tester of the page found 9 such cards in 195 random reviews. Two earlier fixes had each covered one kind of conflict, and one of them only in the page.

## Options

| design | why not, or why |
| --- | --- |
| Refuse every answer whose result differs | The curator could never get the 5. Not built |
| Show on each card what later turns would make of each side | It needs a play of all turns for each side of each card. Dan's card would still vanish unanswered. Not built |
| After a later turn, put the settled cells back and add a conflict | It doubles a row that the turn has moved. Not built |
| **List ours as it stands, have a later change to a settled place ask, and check the rest** | Chosen |

The later turn is merged again with its base unknown in that place, as was already done for work that had been turned down. Such a row had a NULL base, which was R107. It now shows ours as its base, and as theirs what the clean merge gave.
I first meant to leave theirs as the branch had it, and to offer `add`. But then `theirs` on each card in turn, the commonest way to work, would have lost the first branch's addition.

One check, in `promise.go`, then compares the tables with what was shown. It is a net, and it did catch a fault of the same day: a kept parent got back a child that the answer `base` had just removed.

## Wrong guesses

- **That every answer should close its place.** `resolve --theirs` then differed from one review at a time in 7 of 300 random histories with moves, since a doubt about a moved row grows into a tangle whose answer takes more. A call without a filter shows nobody a row, so it closes nothing.
  With that, 200 histories of each kind agreed.
- **That listing ours as it stands was harmless.** The formula `ours + theirs - base` then has a later branch's addition in it, and that branch asks again. W13's entry had warned of this. Dropping the later branch's row would decide it unasked, so it asks with its own number as the base. The formula then changes nothing, and `add` is not offered.
- **That a sum could start from what stands.** The turn adds to its own ours. The model found a card that showed 320 and gave 128. `add` is now offered over a changed count only if it was just added to by an answer or by hand.

## The test

`TestRandomAnswersGiveWhatTheirCardsShow` has an office and three laptops work apart, and answers cards in any order, by ID or by SQL. Its first 1,000 seeds, with 4,225 answers, failed 7 times, for four causes:

| cause | seeds |
| --- | --- |
| A sum ignored a later answer about the whole row, or started from the restated base | 3 |
| `base` for an orphan took its parent from the doubted base, and so brought back a row of NULLs. 0.4.0 has that code too | 2 |
| A later branch's older answer brought back a row whose deletion had just been taken | 1 |
| A preview mended two constraints and broke two, and only their number was compared. So it is in 0.4.0 | 1 |

## What a typed count includes

R115 was a false `base`. Each turn worked out from the earlier turns whether a typed count had its change in it. But a row shows ours as it stands after all turns, so a later answer made that untrue.

| design | why not, or why |
| --- | --- |
| Refuse a value over a count that a later branch has added to | That is what a bulk `ours + theirs - base` does every day. Not built |
| Let a turn see the later answers too | They may be dropped as the turns go on, while a value that was worked out from them stays. Not built |
| **Each value records whose changes it includes, and the listing asks the count's last answer** | Chosen |

`TestRandomFormulasCountEachChangeOnce` gives each of five branches a bit of one count, and answers in any order. The old code failed 4 of its default seeds, and 400 pass now.
Two more faults came to light. A count that was typed twice got a later addition twice. And an addition that a rule still held passed for included, since its branch had no conflict row in that cell.

## Ours for a broken constraint

Elsewhere `ours` leaves the tables as they stand, but here it puts cells back. A row showed 9 and gave 7, since a later branch's clash vanished. It now closes those cells like any other answer.
I had feared that `resolve --ours` would then turn down work that nobody had seen. So a call without a filter closes nothing, and one with a filter leaves open the rows that its own answers cause in this way.

## One row for one curator, and two for another

The row that Tom made of two has both births, so its ID is also that of each row that Ines kept. The merge took her first row for his, and asked about the second apart. Answers could then leave one site twice, and `theirs` was refused if it had a sample.
Worse, once her version had won, an edit that was made on Tom's mill landed on the ford, with no conflict row.

Giving the second row a fresh ID would end the shared birth, but its author's later samples would no longer follow it. That was not built. Instead, a side that parts or joins rows has ended them, and all of them are one group.
My first version knew a parting by the second row. It failed once that row was deleted, so a lost birth is now enough.

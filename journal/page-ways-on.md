# The page says what is so, and can finish every review

## The problem

Ten faults were met in Chromium at 0.6.0, by using the page as a field worker and a curator would. The expected results are model-labelled. At the same time the merge began to refuse some answers, and its refusals named commands that the page doesn't have.

Half of the ten had their cause below the page, so the command line and the Go package had them too.

| fault | cause | cure |
| --- | --- | --- |
| After a correction in the red list, `BA Tab 13 Enter` stored 13 for another species | The focus fell to the body, and Tab led to the next entry | The list gives the keys back, and F8 remembers where they were |
| A second photo replaced the next row's | Files were pasted as a block | Refuse, unless that cell is selected |
| A reader's undo left an edit from 007 to 007 | Sealing gives other bytes each time | `rowedit` keeps the committed cell for an equal value |
| A link with edits ended without a word | Nothing asked | The call is refused until the person has seen them |
| A corrected key against an addition had no right button | Only a cell's conflict row had a sum | A moved row has one too, and two rows of it take a question |
| "Before 107" for a count that was 100 | The base is set to theirs on purpose, so that no formula adds a change twice | The row also has the true number, which is shown and not offered |
| Held rows of a laptop that was revoked later had no mark | The rule of names judges a branch's own commits, and the work behind a hold has landed | The desk checks that work, and a plain review leaves the branch |
| A revert of rejected rows clashed, 5 against 5 | Both sides had taken 9 back to 5, which for a number may be two subtractions | The base has those rows as they were before |
| "Private cells are sealed" beside `reveal(phone)` | The note went by the columns' types | It goes by the query too |
| A bulk answer counted frozen rows that it left alone | It counted clashes | It counts the trial's changes, which also serves SQL |

## Options

**Where the keys go after a correction.** Always going to the blank row was the first idea. But somebody who is typing down a column of stored cells would then add rows of single numbers. So they go back to where they were, and to the blank row only if that was the refused new row, or nowhere.

**The undo of a private cell.** The page could have kept the sealed cell and sent that back. But a value that is typed again by hand would still have been an edit, and the Go package would have gained nothing. SQL still seals anew, since that is the one way to move a value to a newer key.

**Rejected rows in a revert.** Leaving out every row that a rejection held is wrong when a second curator's review has overruled the first: the revert would then silently keep those rows. So a row is left out only while it still is as it was before the commit. A clash that a curator settled with the earlier version is no rejection of that kind, and its revert still asks 5 against 5. The page doesn't offer the lost value there.

**The mark on "Held for review".** I first gave that commit a `standing` everywhere. That failed 23 cases of two Go tests, which hold that `trail_log` marks each piece of work once. They are right, so only `log` and the page's history have the mark.

**Who changed a count.** A conflict row names one author. I first printed "last by Ana", and the screenshot showed that to be false: Dev had synced later, and commits side by side have no order. The card now reads the cell's past, and names them all.

**Refusals.** Replacing "ours" and "theirs" in a message is enough where the way on is another button of the card. It is not enough for `merge --abort` and `revert --table`. So a refusal carries its way on as data, and the page does the steps after one question.

## What is known to be short

An accepted hold of which some rows went with a site that was turned down now says so, but doesn't count them.

## A test that failed by chance

The new tests passed in both browsers with each call delayed by up to 200 ms. Three then failed in Firefox with no delay. They looked for a refused row by the name "PE", which is "code PE" if the list of parents answers before the next key. So a delay can hide a race as well as show one, and a new test is worth running both ways.

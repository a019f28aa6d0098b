# W41: a card, the bar and a message said things that weren't so

**Found by** a tester of the page's fixes, a model. The bar said "Saved" while a photo was being read. The reason for a refusal that was taken back was offered as the commit's message. A card put Ana's value under Ben's name.

**Cause.** A photo on its way didn't count as typing. Only the Accept button cleared a reason. The card's name comes from the conflict's `our_author`. By reading, `readChange` in `internal/data/conflict/authors.go` takes any writer of the row, or of a count, for the sure author of ours, even one whose own work still waits.

**Fix.** The bar counts a photo as half typed until it is in its cell.

**Test.** `internal/ui/e2e/smaller-false-statements.test.js`.

**Cost.** None was measured.

**The card's name.** In a review of many, a write of an earlier source counted for ours although it clashed itself, and so was not in the tables. It now counts only in the cells that have no clash of its own source. `internal/ui/e2e/whose-work.test.js` shows that.

**A reason after an abort.** Forgetting reasons at each way of taking an answer back missed the command line's. A reason is now offered only while the open merge's own record says that its work is turned down, and nothing forgets them. `internal/ui/e2e/taken-back.test.js` shows that.

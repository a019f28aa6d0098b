# W41: a card, the bar and a message said things that weren't so

**Found by** a tester of the page's fixes, a model. The bar said "Saved" while a photo was being read. The reason for a refusal that was taken back was offered as the commit's message. A card put Ana's value under Ben's name.

**Cause.** A photo on its way didn't count as typing. Only the Accept button cleared a reason. The card's name comes from the conflict's `our_author`. By reading, `readChange` in `internal/data/conflict/authors.go` takes any writer of the row, or of a count, for the sure author of ours, even one whose own work still waits.

**Fix.** The bar counts a photo as half typed until it is in its cell. Taking a decision back forgets the reasons of the clashes that are open again.

**Test.** `internal/ui/e2e/smaller-false-statements.test.js`.

**Cost.** None was measured.

**Still open.** The card's name is not mended. A reason also outlasts a merge that is aborted and opened again. `open.test.js` shows both.

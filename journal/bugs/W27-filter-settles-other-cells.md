# W27: a filter settled other cells than were meant

**Found by** a tester of the page, a model. "Keep only this row" kept part of a row, and `plot B` found plots A and C too.

**Cause.** The card for a whole row was made of whichever cells the filter picked. A single letter matched the start of any word, such as "Both".

**Fix.** That card is shown only with all of the row's cells. A word of one or two letters must be whole, and a word after a key's column is about that column.

**Test.** In `internal/ui/e2e/curating.test.js`, the tests of a filter and of a search for one letter.

**Cost.** None was measured.

# Which row of a file is which, without a key

These guesses were later replaced by [labels](labels.md).

Three passes of heuristics tried to say when an edited row is surely the old one. Each went by the row's place and by how many of its numbers had changed. Each left a file in which a colleague's edit landed on another thing, since a row that is overtyped and one that is replaced give the same bytes.

## The rule

A row is the old one for certain if it keeps every value, besides counters. So is a row that has lost one value other than a date, stands between the same sure rows as before, and is told from every other row by its other cells (`internal/files/corrections.go`). A sure row must follow it, since people add rows at the end. Any other pair is recorded as a new row under the old hidden key, which the merge already knew as a replacement. `recordGuesses` in `internal/files/pairing_keyless.go` applies that to the finished draft, so it holds however the rows were paired, also on the quick way through large files.

Rows that look untouched are judged by order alone, in `internal/files/order.go`. The permutation from the base to the file falls into rings. A ring in which each row is like the next may be a shift or a trade, and any other ring is a sort. A series of rows that differ in one number, and that has an edit in it, must be whole and in order. Doubted rows are moved into the file's order, and the merge now counts a moved hidden key as a change.

That replaced the search for shifts at guessed offsets, the test for equal steps in sorted series, and the table of how many numbers a place vouches for.

## What can't be mended

- S2 and S24 ask for opposite results from files of one shape: the same place, the same texts, other numbers. One wants a colleague's change to land, and the other wants it to clash. We chose the clash, since a hold loses nothing. Letting only additions through would put a sighting on the wrong colony.
- A row in the middle that is replaced by one which differs in a single cell is the same file as a correction. We take it for the correction, since different cells of one row must not clash. Only another date makes it a guess.
- Two rows that trade a value, in a sheet that is then sorted by it, give the exported file again. No program can see that.

## What was tried

- Giving each guessed row a new hidden key beside its old one. `diff` then showed a correction as a deleted row and a new one, and the checks for a stale file no longer saw cells. A replacement keeps both.
- Deleting and adding again the rows that look untouched, as the earlier fix did. Nothing then ties the two, so two imports of one file could each add them.
- Excusing every moved hidden key on a side that rebuilt the table. A trade was then forgotten after a rebuild, which `sheets/keyless-trade-then-rebuild-gives-edit-to-neighbour` shows.
- Taking every row that has lost a value for a guess. Correcting one cell then always clashed with a colleague's edit of another, which 0.3.0 merged.
- Letting the neighbours vouch for any number of cells. That would pass both scripts, since S2's row is the last. But a sorted sheet puts next year's row in the middle, with other numbers throughout.

## Cost

Overwriting a cell through a file clashes with a colleague's change to that row if it is among the last rows, or has a like row. That covers a column that is rewritten to its end. A file with a correction reads the table twice more, which was not timed. Sorting the 34,931 ant colonies by plot, stake, species or year changed no row. Rewriting a column of 2 million rows took 12.5 s and 632 MB in place of 7.3 s and 395 MB, its commit 1.7 s in place of 0.6 s, and the database 55 MB in place of 45 MB. Those are single runs on a busy machine.

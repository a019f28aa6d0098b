# M53: a row that a restore brought back clashes with a move (open)

Seed 1332 of `TestRandomMovesKeepEachRowOnce` found it.

**How it shows.** One commit deletes a row and moves another to its key, and a restore takes that commit back. A colleague's correction of the first row's key then gives a tangle, though the first side has changed nothing. Nothing is lost.

**The cause.** The commit's moves end the row's trail, and the restore's moves bring it back as a new row. No move can say that a new row is one whose trail had ended.

**Not mended.** Believing the row because its cells are equal would also believe a row that took the place of one just like it, which the moves are there to tell apart.

**Test.** `merges/restored-row-clashes-with-a-move`, which is expected to fail.

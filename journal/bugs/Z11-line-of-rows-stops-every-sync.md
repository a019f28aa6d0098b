# Z11: a line of rows took the square or the cube of its length to merge

**Found by** the tester of size and bad links, a model.

**How it showed.** After the codes of 10,000 sites were shifted by one, a one-cell edit took six minutes to merge. A new row at the end of a deleted chain of 2,000 took about 40 (Z1). No laptop got up to date meanwhile.

**Cause.** Each round of `trackAll` reads all tracked rows, and a line gave it one new key a round. Within a round, `judge` also passed news up the line by one row a pass.

**Fix.** After eight rounds, `moves/lines.go` lists the references of the changed rows once, and follows each line to its end. I first meant to do so from the start, but that list takes memory for every changed row, which an ordinary merge must not.

**Test.** The two scripts, which also pass at ten times their sizes. `TestALineOfRowsCostsItsLength` counts allocations for three kinds of line in both directions, and five of the six fail without the fix. A renumbered chain was slow too, which no script had shown. With lines followed from the first round, the merge's tests and 1,500 seeds of the model pass.

**Cost.** A merge of over eight rounds keeps the references of all changed rows of its tracked tables in memory.

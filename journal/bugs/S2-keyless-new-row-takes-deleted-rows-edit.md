# S2: without a key, a deleted row and a new one became one row

**Found by** the first pass of testing, a model. A correction to a colony of 1977 landed on one of 2026.

**Cause.** Two rows with equal texts and mostly equal cells were paired for certain, wherever they stood.

**Fix.** `internal/files/order.go` lines the file up with its base. The less a row's place says, the more of its cells must agree. Any other pair is recorded as a move, so that it clashes with others' edits.

**What the first fix missed.** The tester of these fixes, a model, replaced the last row, so that the new one stood in its very place. A place now vouches for just one changed number, besides any counters. A row that differs in one number alone is still an edit, since nothing tells the two apart and that edit is the commonest of all.

**Test.** `sheets/keyless-row-replaced-in-place-takes-edit`, `sheets/keyless-new-row-takes-deleted-rows-edit` and `TestAColleaguesEditClashesWithARowThatWasPairedByGuess`.

**Cost.** A row in which two numbers are edited clashes with a colleague's edit to it. A number that is edited in a sorted sheet now clashes with a colleague's edit to another cell of that row. Lining up takes about 24 bytes a row. The time was not measured.

# A326: the conflict row over a kept row's cell had no author

**Found by** the tester of field stories, a model.

**How it showed.** Cy recounted a row, and Ana deleted it. When the curator kept it for Ben, the clash over the count had no `our_author`.

**Cause.** Authors were found only when the merge opened.

**Fix.** The deleter's side names whoever last wrote the cell before the deletion.

**Test.** `cell-of-a-kept-row-has-no-author`.

**Cost.** The row's history is read once for each such cell: keeping 1,200 such rows took 3.4 s of CPU time in place of 2.7 s, in one run. That time grew faster than the rows before, too. A row whose key was corrected still gets no author, since that search would name the corrector.

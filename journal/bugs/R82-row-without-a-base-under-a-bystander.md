# R82: a row with no one base was listed under somebody who never wrote it

The tester of the core, a model, met it in two runs of the check of the promises.

**How it showed.** One curator rejected Ben's held cell, while another laptop had accepted or merged it. That laptop's sync then waited, and `trail_held` gave the row to whoever had last done anything in its table. So did `their_author` in the review.

**The cause.** Both looked for the writer only among the commits that the branch brings. Where the base is unknown, a row waits although none of those has touched it.

**The fix.** For such rows `lineage.LastWriters` finds who last wrote the value that waits, in all of the branch's history. The work on the branch still comes first.

**What it left.** A count's `their_author` was found as before, since a count's base is also unknown where the side has only added up to the old number. That is [R106](R106-count-without-a-base-under-a-bystander.md).

**Test.** `reviews/row-without-a-base-is-listed-under-a-bystander`.

**Cost.** A listing or a merge with such rows reads the commits that edit them once more, and reads the work of a side that has only one author. That was not measured.

**Rejected.** `Blame` gives the same answer, but walks the history once for each row.

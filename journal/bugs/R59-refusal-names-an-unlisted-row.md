# R59. A refusal gave advice about a conflict row that wasn't listed

**Found by** the tester of the fixes of answers, a model.

A curator deleted a parent in a review of several branches, and `resolve --theirs` was refused with "take ours there".

**Cause.** `resolve` went on to the conflict that its answers and her edit had caused together. That takes no `theirs`, and the refusal rolled it back with the rest.

**Fix.** The later rounds of `resolve` leave such a row open.

**Test.** `refusal-of-theirs-names-a-conflict-row-that-is-not-there`.

**Cost.** Not measured.

# A29: A29: a kept sample comes back at another site

**Found by** the model of the merge, run by the developer of the checks, a model.

**How it showed.** Ann added a sample at the weir, deleted the weir, and gave the ford its key. Bob added a sample of the same number at the weir. She took his side, and her sample came back at the ford.

**Cause.** A child that can't come back, since another row has its key, gets a conflict row. An answer reads that row's references in the merged tables, where the weir's key was the ford's. The rule that a kept row comes back whole made such conflict rows for more children, so this was a regression.

**Fix.** If the merged tables have another row under the parent's key, the conflict row refers to the parent as the answer put it, and says so in its subject. The first try left such a child deleted with no question, and the model rightly called that half a deletion.

**Test.** `kept-sample-comes-back-at-another-site`, and the model's small stories of references.

**Cost.** One more lookup for each child that is in the way. A later answer that moves the parent again is not followed by such a conflict row.

# R94. An answer in a revert was overruled unasked

**Found by** the merge's model, at seed 70045116, where a table lost its key.

**How it showed.** Ben wrote 30 over the shared 20, reverted the 20, and answered that clash with 20. Ana had meanwhile kept her 40 against the 20. His sync landed, and the cell was 40.

**Cause.** A merge looked for decisions that meet only if the work that it took in had a merge or a hold. A revert or an import has one parent, and can have answers too. So the outcome also depended on who merged whom.

**Fix.** `dispute.Possible` is also true for a commit with resolutions.

**Tests.** `reviews/answer-in-a-revert-is-overruled-unasked`, and the story in the model's `found.txt`.

**Cost.** Such a sync is searched for disputes as one with a pull is. That was not measured.

# K25: a laptop that only decided about a reference no longer went on

- **Found by** the tester of the fixes of sync, a model. It was a regression of K22's fix, and in no release.
- **How it showed.** Two people settled a clash over a deleted parent row differently. The second one's review waited, and his laptop got no later work, though he had done nothing but decide.
- **Cause.** The answer names only the row that refers. The parent that it brings back counted as an edit of his own.
- **Fix.** In a merge with an answer about a reference, a row is no edit if it is added just as a merged branch has it. A new row of his own, or a change to the parent, still keeps the laptop where it is.
- **What is left.** The references are not followed. Another deleted row that he types in again in that review, exactly as the merged branch has it, leaves with the decision and comes back with the review. An answer that deletes other rows by a cascade may still count as an edit.
- **Tests.** In `core`: `laptop-stays-after-a-decision-about-a-reference`, and `own-row-stays-beside-a-decision-about-a-reference` for what must still work.
- **Cost.** A sync that waits whole compares such a merge with each of its parents.

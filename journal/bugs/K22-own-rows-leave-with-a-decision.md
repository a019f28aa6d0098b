# K22: a laptop's own rows left its tables with a decision that waited

- **Found by** the tester of the core, a model, in a storm on five nodes.
- **How it showed.** A sync that waited whole said "up to date, without the decisions that wait", and took plain edits of the same person out of the tables too. They had been made in the open review, before a second review, or on a branch that was merged. They were safe on the review branch, but whoever typed them again had them twice.
- **Cause.** Every merge of the laptop's own counted as a mere decision, whatever else it held or brought.
- **Fix.** The laptop goes on only if each row and definition that its own waiting commits change is one that they have decided about. What a merge itself changes is found by making it again.
- **Why not stay for any edit.** A curator who merges her branch, with nothing on it but the edit that clashed, has only decided. Her laptop still goes on.
- **What is left.** It goes by rows, so an edit of another cell in a decided row leaves with the decision, and comes back with the review. `core/own-edit-of-a-decided-row-leaves-with-the-decision` shows it. That has since been mended: see [answers-by-id.md](../answers-by-id.md).
- **Tests.** In `core`: `own-rows-leave-with-a-decision-that-waits`, `own-rows-leave-after-a-second-review` and `own-rows-leave-with-a-merge-of-her-branch`. `laptop-goes-on-without-a-review-that-waits` has what must still work.
- **Cost.** A sync that waits whole makes its own waiting merges again. An answer that reaches other rows, as by a cascade, may count as an edit, and the laptop then stays as it is. A parent row that an answer brings back does not (K25).

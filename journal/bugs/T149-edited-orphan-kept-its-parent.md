# T149: `theirs` keeps a free visit whose bird has been edited

**Found by** the tester of the operator's tools, a model. After a rule's rows are turned down, `resolve --theirs` leaves a visit that it was to delete, if its bird had another cell edited.

**Cause.** G180's fix empties an orphan's reference only if the whole row is as it was put back.

**What failed (A360).** 6a809ee7 asked only that the reference be as it was put back. The tester of the answers' fixes, a model, then added a CHECK that the emptied reference breaks. The same answer settled that with the deleter's old row, and so undid a colleague's landed count. T149 loses no data, so the fix was undone.

**Tests.** `theirs-keeps-a-free-visit-whose-bird-its-deleter-edited`. `theirs-for-a-deletion-undoes-a-colleagues-count` fails on 6a809ee7.

**The cure.** No unseen answer brings back a parent that an answer has deleted, so the bird's conflict row stays open. See [the decision](../answers-never-guess.md).

# R21. In a review of many, a renumbering by hand made no room for an answer

See [R1](R1-answer-drops-edit-by-hand.md), which has the same cause.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

In a review of one branch that a rule holds, the refusal said to review that branch by itself. It now gives only the advice that works there: take ours, and make the change with SQL.
An edit by hand still makes no room in such a review. `review-of-one-held-branch-is-told-to-review-it-by-itself` shows the advice.

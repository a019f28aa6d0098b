# G136: a later commit let an approval cover an unseen edit

**Found by** the tester of the clients, a model.

**How it showed.** A curator approved, accepted a review of another table, and committed a note. The approval landed over a count that had come in with the review.

**Cause.** Her last commit stood for what she had seen, even if a merge had come between the approval and it.

**Fix.** Each of her runs of plain commits is judged by the rows as they were at its end.

**Test.** `commit-after-a-review-lets-an-approval-through`.

**Cost.** One more trial merge for each such run, in a sync that has approvals.

# M232, M233 and a row that was added twice: what the history says of a review

All were found by models.

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| M232, M233 | A rename or a constraint that a review turned down had no mark in the log | A loss was known only by the conflict row's place, and a constraint may go by the answer for any row | Compare each branch's names, keys and constraints with what the review left |
| Added twice | A curator accepted a new row and corrected it in the same review. Its history said that she had added it too | A merge's own edits start from one parent, which lacks the row | If another parent has added that very row since their base, the merge has changed it |

A row that an answer brings back is still listed as added, since the base had it.

The first try at the second fix looked the other parent up among the lineage's stages. That mended the history of one key, but a scan keeps no stage for a commit that only holds rows, and still said "added". It now reads the parent's snapshot, which costs something only for a merge with an insertion of its own.

**Tests.** `turned-down-rename-of-a-table-looks-landed`, `turned-down-constraint-looks-landed` and `row-corrected-in-its-review-is-added-twice`.

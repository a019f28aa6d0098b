# A130: turning down a deletion lost a child that had been moved before it

- **Found by** the developer of the fix of Y77, a model.
- **How it showed.** A bird has its visit in its key. Ben moved it to an approved visit, and deleted that visit. The curator turned the deletion down, and the bird was deleted from its old visit.
- **Cause.** The bird was sought under its old key in the deleting commit. Its old visit had not been deleted, so it seemed to have gone for its own sake.
- **Fix.** The row is first found by its ID in the tables before that commit.
- **Tests.** `kept-visit-asks-about-each-hidden-move`.
- **Cost.** None that was measured.

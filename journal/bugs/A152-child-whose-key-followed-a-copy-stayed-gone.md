# A152: a child whose key had followed its parent's copy stayed gone

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ana renumbered the sites with a query, and then deleted one. An answer brought the original back without its samples, if their keys had the site in them.
- **Cause.** The child was sought in the deleting commit under its old key. That named no parent there, so it seemed to have been deleted for its own sake.
- **Fix.** It is sought by its ID.
- **Test.** `kept-site-lacks-the-samples-whose-keys-followed-its-copy`.
- **Cost.** One more lookup for each such child.

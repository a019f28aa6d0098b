# Who else wrote

A three-way merge sees only what differs from the base. An equal insert, an equal edit and a value that was typed again leave no difference, though somebody has vouched for each. Two rules make them count.

**A gained birth is a change** against a deletion or a new key (A3, A4). An edit of the joined row still goes through, since it is the same row for both. The base of a source's download has no true births, so an import of one is exempt: without that, a download could not delete a row that two laptops had imported.

**A revert or a review asks wherever other work wrote** (A14, A18, A21). `dispute.Rewritten` finds those places by the rows' IDs, and the base is made unknown there. Work that is held, was turned down or has been reverted doesn't count. Counts of a `COUNTER` keep their own rule.

## Tried

- Marking every place that others wrote. A clash that showed its base before then showed NULL, so only the places in which ours equals the base are marked.
- Counting a revert or a restore as a write. A commit that was reverted and brought back could then not be reverted again.
- Counting the earlier branches of the same review. The answer `base` then lost its value.
- Leaving out all of a commit if any of it was held. Its landed rows would have been passed over.
- Recording the clashing cells in each hold. That would have mended A18 alone, and not for the holds that exist.

A plain sync still takes a change over one that was made and put back. That is what a three-way merge means.

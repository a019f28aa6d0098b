# A70: `ours` let a held edit of a locked column or a frozen row in

The model that wrote [the rule for deletions](../what-comes-back.md) suspected it. 0.5.0 doesn't have it.

**How it showed.** Ben changed a site's locked owner, and later deleted the site. The curator kept it, and it had his owner.

**The cause.** A kept row gets what its deletion removed. The rules never saw that edit, since the sync's net change was a deletion, and that clashed.

**The fix.** Where the deletion waits for review, such an edit gets a conflict row of its own. His other edits still come back with the row.

**Tests.** `kept-row-brings-a-locked-edit-along`, and `kept-row-brings-a-frozen-edit-along`.

**The cost.** One question for each such cell.

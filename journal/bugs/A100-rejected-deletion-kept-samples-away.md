# A100: a rejected deletion kept a site's samples from coming back

A tester of the fixes, a model, found it. 0.5.0 doesn't have it. The fix for A51 bred it.

**How it showed.** Part of Cy's sync landed, and his deletion of all samples waited and was rejected. Ann deleted a site. When the curator kept that, it came back without its samples.

**The cause.** `isUndone` takes a split's first commit for an undoing only while history lacks the second. A rejection puts the second into history, so Cy's deletion looked accepted.

**The fix.** `isUndone` leaves out the commits that were rejected, as `workBeside` does.

**The test.** `rejected-deletion-keeps-samples-from-coming-back`.

**The cost.** A walk over the rejected branches for each child that was deleted twice.

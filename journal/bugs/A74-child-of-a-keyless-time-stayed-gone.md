# A74: a kept site lost the samples of a table that had no key then

The model of the merge found it, in seed 709109.

**How it showed.** Cy deleted a site and its sample while the samples had no key, and Bob gave them one. An answer brought the site back alone.

**The cause.** To see whether a child had gone with its parent, the answer read it again from the deleting commit's parent. A hidden key can't be worked out from the row's cells, so it found nothing.

**The fix.** It then goes by the cells that it has already.

**Tests.** The story is in the model's `found.txt`.

**The cost.** None.

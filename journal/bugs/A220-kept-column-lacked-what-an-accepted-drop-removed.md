# A220: a kept column or table lacked what an accepted drop had removed

- **Found by** the developer of B104's fix, a model, in a nearby story.
- **How it showed.** Cy's 140 landed, and a curator accepted Ann's stale drop. When she later kept the column for Bob's row, the 140 were gone.
- **Cause.** Acceptances were only sought for deleted rows.
- **Fix.** A review or a pull that took the column or the table from its shared parent counts as one more drop.
- **What failed.** The first try compared that parent with Ann's tables. Her own addition was still held there, so it seemed to be taken back, and was lost. It is now compared with the bases of her hold.
- **What failed next.** Answers given one at a time then differed from those given all at once, which failed a story of the model, and the fix was undone for tables. The answers given all at once were the wrong ones: a turn within a review isn't marked as a review, so its acceptance was missed. A merge with answers that brings held rows now counts too, as it does for deleted rows.
- **Tests.** `column-kept-after-an-accepted-drop-loses-landed-work`, `table-kept-after-an-accepted-drop-loses-landed-work` and `table-kept-in-the-review-that-accepts-its-drop`.
- **Cost.** A kept table gets a conflict row for each cell that both the keeper and the landed work changed, even if both only added to it.

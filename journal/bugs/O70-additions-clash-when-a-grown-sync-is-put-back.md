# O70: additions clash after a restore, if the lost hold had one more commit

This bug is open. It asks a needless question.

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it shows.** Caz's first commit is held, and her second is then held with it. A restored host holds and accepts the first alone, and the office adds to the count. Putting Caz's holds back clashes in that count.
- **Cause.** Both hosts made the same first hold, so the base has both commits of that split. Caz's second hold takes out the one that the office has accepted, and has added on top of. `onlyHoldsAndAdds` takes that for setting the count, since the later addition may be a correction.
- **Why it is not mended.** The count should keep the accepted addition, and not get it again from the second review. But the book of counts knows an acceptance only by the second commit of a split, and here both sides have that. It would have to read the reviews too. Summing without that would take accepted work off `main`, as in O61, so the clash stays. No fix was built.
- **Tests.** `additions-clash-when-a-grown-sync-is-put-back` fails.

The tester has two more stories in which additions clash beside sticks and holds, one of them with no restore. They were not traced.

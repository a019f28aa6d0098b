# A18: a held value landed unasked over the curator's correction

The tester of the merge, a model, found it. Ann made 12 into 14, and Bob's 15 waited. The curator typed 12, and her next review took 15 with no conflict row.

The cause is that of [A14](A14-revert-took-back-a-later-value.md), and a review now makes the same search as a revert. That also covers a held deletion of a row that was put back, and a held insert whose rival was deleted.

**Test.** `merge/held-value-lands-unasked-over-a-later-correction`, and `TestAReviewAsksAboutWhatWasPutBackByHand`.

**The cost.** A review looks up the writers of each held row that would land unasked.

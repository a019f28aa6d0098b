# R17: aborting a review hid the laptop's own waiting work

The first pass of testers, all models, found it. Ben's sync waited whole, and he opened its review himself. That moves his branch to the shared head first, and `merge --abort` left it there, without his rows.

The open review now records the head that the branch left, in field 33 of the facts that an abort goes back to. The abort returns there. A review that 0.3.0 opened has no such record, and aborts as before.

`testdata/faults/reviews/abort-of-review-hides-own-waiting-work.sh` shows it. It costs nothing else.

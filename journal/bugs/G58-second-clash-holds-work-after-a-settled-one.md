# G58: a second clash held the work that followed a settled one

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** A sync had one clash that was settled on the stick, and a new one at home. Both waited, and so did the crew's later work.
- **Cause.** The answer wrote over a held value, as in Y7.
- **Fix and cost.** Those of [Y7](Y7-one-held-row-holds-the-crew.md).
- **Test.** `second-clash-holds-work-after-a-settled-one`.

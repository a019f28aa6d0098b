# H8: a review branch was put back as a shared one

Found by the first pass of testing, a model. Held rows were hidden on `review/review/…`, or a branch stayed that no review closed.

The cause, the fix and its cost are in [K1](K1-held-row-lost-in-batch.md). Branches that 0.3.0 hid in this way now wait for `main`. The tests are `put-back-review-branch-hides-work`, `reformatted-stick-leaves-empty-review` and `review-never-ends-after-a-restore`.

# R30: a decision was overruled by a review that asked nothing

A sweep of the model of the merge found it, with seed 50057260. Cy reviewed a held 256 and decided for the base. Bob had decided for the base in a clash of his own with the same two values. He then reviewed the held 256, which merged cleanly, and that won.

Two answers that agree give the base their value, so that a later edit is the only change. Bob's review looked like such an edit, though it only brought in the very work that Cy had decided against.

The two answers no longer count as agreeing if one was given in a review of work that the other's side took in after its own answer. The cell then clashes unless the sides are equal.

`testdata/faults/reviews/decision-for-base-overruled-by-clean-review.sh` shows it. The cost was not measured.

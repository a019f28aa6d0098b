# R26. In a review of many, `ours` doubled a row that was renumbered by hand

See [R1](R1-answer-drops-edit-by-hand.md), which has the same cause.

# R21. In a review of many, a renumbering by hand made no room for an answer

See [R1](R1-answer-drops-edit-by-hand.md), which has the same cause.

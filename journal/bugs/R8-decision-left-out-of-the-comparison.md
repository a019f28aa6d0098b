# R8: a decision was left out of the comparison

The first pass of testers, all models, found two ways in which a curator's decision was overruled with nothing waiting.

**Two refusals of one held row.** The commit that takes the row out is derived from the branch, so both curators made the same one. Once the first had landed, the second was common history, and met no acceptance.
Making that commit differ for each curator was considered and dropped: an open review makes it again at each answer, and `verify --merges` must get the same hash. A review whose refusal both sides have now counts as a refusal of its own. It meets any merge on the other side that chose the work without knowing of the refusal.

**An answer after a change of key.** Its row's key could not be converted to the base's, so the answer was dropped. It now meets every answer that the other side gave in that table, and those rows clash wherever the sides differ.

`second-refusal-of-a-held-row-is-overruled.sh` and `kept-row-overrules-tangle-answer.sh` in `testdata/faults/reviews` show them. The cost is a needless conflict row where two branches decided about different rows of a table, and one of them changed its key.

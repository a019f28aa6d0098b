# H41: a recovery dropped work that waited whole

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** After a move, an emptied home was recovered without a review branch that the laptop had.
- **Cause.** A review branch counted as reviewed if any ref reached its head. The hidden copy from the host's time as a carrier was put back first, and did. So did a side branch.
- **Fix.** It counts as reviewed only if the branch that it waits for has it, or another review branch of that one.
- **Tests.** `moved-home-loses-waiting-work-in-recovery` and `side-branch-hides-waiting-work-in-recovery`.
- **Cost.** None.

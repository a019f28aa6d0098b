# R74: a new hold took the name of a review branch that had just ended

**Found by** seed 1980 of the simulation, in CI. A review branch moved to a commit that did not descend from its head. No work was lost, since that head was on `main`.

**Cause.** R64's fix ends a review branch that has only the lander's joins left, by merging it. Those joins were then counted among the ancestors of the same sync's hold, which so seemed to continue that branch.

**Fix.** A hold is named by its own work's commits alone.

**Test.** That seed, which `.ci/simulate` plays, and `guards/joined-sync-that-is-split-later-is-called-damage`.

**Cost.** None.

# R7: a rejection on another branch hid decisions that stood

The first pass of testers, all models, found it. Lou pulled `main` into `lab`, and his sync there was rejected. Once `lab` was merged into `main`, the decisions that he had pulled counted as turned down. A later decision then overruled one of them in silence, and an author never heard of a rejection.

`Graph.Standing` dropped every commit that a rejection had brought to its own branch. It now drops one only if no head reaches it without passing a rejected parent. News filters no rejection at all, since one that arrives by a rejected branch is no longer new when it arrives by its own.

`decision-forgotten-after-a-rejection-on-another-branch.sh`, `rejection-untold-after-a-rejection-on-another-branch.sh` and `rejection-never-told.sh` in `testdata/faults/reviews` show it.

The walk runs only if a rejected branch has one of the commits in question. Its time was not measured.

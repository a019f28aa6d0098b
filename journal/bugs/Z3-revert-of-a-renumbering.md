# Z3: the revert of a renumbering ran out of memory

**Found by** the tester of size and bad links, a model.

**How it showed.** Ten species were renumbered, 600,000 counts followed, and one sample was corrected. The revert died on a laptop of 4 GB.

**Cause.** The corrected counts had their species tracked, and a tracked parent had every child tracked that theirs had changed. A tracked row takes about 1.4 kB.

**Fix.** A child that only theirs changed is left to the merge by key, as long as its parent is clean and ends as theirs has it. Each round of tracking asks that again, since a parent may yet fall into a tangle. The rule is in `moves/followers.go`.

Smaller structures would only have moved the limit. Merging each group on its own would remove it, but a later round can join any two groups.

**Test.** `revert-of-a-renumbering-runs-out-of-memory`. `TestOneEditedChildHasNoOtherFollowerTracked` counts allocations for three kinds of reference, with new numbers and with shifted ones. At first it passed without the fix, since its table was so large that the merge ran in the other direction.

To see that no result changed, a trial build ran each merge that the rule touched twice, with and without it. It played the merge's tests, 1,400 stories of the model and 700 random renumberings, and the tables and conflict rows were always the same.

**Cost.** None is known. Rows that both sides changed are still tracked, and so are the children of a parent that clashes. That is [Z30](Z30-many-edits-beside-a-renumbering.md).

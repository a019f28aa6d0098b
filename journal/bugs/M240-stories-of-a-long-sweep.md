# M240: fourteen stories of a long sweep

The lead, a model, found them with 20,000 seeds of the merge's model at c27462eb. They are open, and nobody has sought their causes. Some may be known bugs, or mistakes of the model.

Thirteen of the seeds failed at f92b2b35 too. The other, 5114259, fails at both commits in some runs only. Three of the shrunk stories fail only in some runs, probably since a review's order goes by the hashes of its branches.

The worst is seed 5102605, where an answer ends in "damaged data" after a table has lost its key. In four a deleted row comes back, in two a row is doubled, and in one a count is wrong.

**Test.** `TestStoriesOfOpenBugs` expects each story of `internal/lab/model/play/testdata/open.txt` to fail.

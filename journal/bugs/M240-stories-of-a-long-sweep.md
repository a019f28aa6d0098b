# M240: fourteen stories of a long sweep

The lead, a model, found them with 20,000 seeds of the merge's model at c27462eb. Eleven were faults of the product, and three of the model. All are mended, and [the verdicts](../model-verdicts.md) have the last five.

Thirteen of the seeds failed at f92b2b35 too. The other, 5114259, fails at both commits in some runs only. Three of the shrunk stories fail only in some runs, probably since a review's order goes by the hashes of its branches.

The worst is seed 5102605, where an answer ends in "damaged data" after a table has lost its key. In four a deleted row comes back, in two a row is doubled, and in one a count is wrong.

**Test.** `TestStoriesThatOnceFailed` plays them from `internal/lab/model/play/testdata/found.txt`.

# A73: a kept site had one sample twice

The model of the merge found it, in seed 704189. It came with [the rule for deletions](../what-comes-back.md).

**How it showed.** Bob renumbered the samples with a query, and later deleted their site. Ann had reloaded or edited one. Keeping her side brought back his copy too.

**The cause.** The deleting commit's children come back, and a copy has a new ID. A copy that only the deleter had was also merged with itself, which gave a conflict of 16 against 16.

**The fix.** If the keeper wrote in a child that the deleter may have copied under another key, the keeper's children come back, and each copy gets a conflict row. Leaving the copies out was not built, since a query may have made them from new data. Nor was pairing them by their cells, which is a guess.

**Tests.** `kept-site-has-a-sample-beside-its-copy`, and a story in the model's `found.txt`.

**The cost.** One question for each copy.

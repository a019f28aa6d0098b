# L7. News was false or missing

**Found by** the first pass of testing, a model.

**How it showed.** An upheld change of key was told as a deletion and a return. The second of two authors whose conflict rows one answer settled heard nothing. A rejection that came with a merge of a side branch went untold if that merge clashed.

**Cause.** Consequences compared rows by key. An answer whose conflict row had gone was never carried out, and so never logged. Only the commit that ends a pull looked for news.

**Fix.** A row that a decision kept under one of its keys is followed there. An answer of `theirs` keeps its resolution, which is logged if its turn asks nothing at that place any more. The commit that ends any merge looks for news in each parent.

**Tests.** `news-says-kept-row-was-deleted`, `new-unit-second-author-not-told` and `rejection-untold-if-it-comes-with-a-merge-that-clashes`.

**Cost.** In a review of many, an answer of `theirs` encodes its resolution twice. That was not measured.

## What a second test found

**Found by** the tester of the fixes of answers, a model.

The tables were right in all three cases.

- A child whose key changed with its parent's was told as deleted (`news-says-child-of-renumbered-row-was-deleted`).
- After a tangle, news compared two different rows that had one key (`news-compares-two-rows-that-had-one-key`).
- An answer of `ours` was neither logged nor told if an earlier answer had given the cell that very value (`refusal-whose-conflict-row-goes-is-not-logged`).

**Fix.** Consequences follow every row along the moves since the merge opened, which replaces the special case for a decided row's own keys.
Any answer to a cell or a deleted row now keeps its resolution. If its conflict has gone, that is logged with the value that stands.

**Cost.** In a review of many, each such answer encodes and stores its resolution once more. That was not measured.

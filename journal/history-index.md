# One index of the graph, and one walk

Figures are CPU seconds of single runs on a shared machine at a load of 35 to 100, in surveys that `lab age` made. [The docs](../docs/inside/history-index.md) describe the result.

## The problem

After a year there are 700,000 commits. Merging, blame, news and dates each had a walk of their own, and most went down to the import. `blame` took 10 s and 813 MB.
One `revert` took 374 s after 30,000 syncs. A laptop that came back after a year cost every other laptop 18 s, since its fork was the base of all those walks.

## Which commit has which

| option | why or why not |
| --- | --- |
| heights alone, with a larger cache | We had them. They end a walk at the base, which doesn't help when the base is a year old |
| a set of intervals for each commit | It answers for any graph, but the sets can grow, and most of our graph doesn't need them |
| **a row in which the shared branch's commits are closed** | Chosen. A lander always merges into that branch, so its ancestors are a prefix of the row. Any other commit is a few steps from a closed one |

These were weighed by argument, and only the last was built. The price is that a second long-lived shared branch gets no help.

## Which commits matter

Most walks look for a few commits: those that edit a row, decide something, or change a schema.

| option | why or why not |
| --- | --- |
| a Bloom filter for each commit, as git has | Every question still visits each commit's filter |
| a tree from key to commits | Keys are random, so each sync would rewrite leaves all over it |
| **digests, sorted once for each full stretch of the row** | Chosen. A stretch is written once, and a question makes one look-up in each |

I began with short stretches only, which leaves about 700 look-ups for each year. Now 64 of them are joined into one.

## Filters are exact

At first a filter only said which commits could be skipped. The newest thousand came along whatever their marks, and each caller was to test what it got.
That made two kinds of fault which showed only on a laptop with an index: a filter that was too narrow, and a caller that forgot to test.

I looked for them by playing the merge model's stories, and then asking about each history with and without an index: blame, logs, decisions, reverts, merges and splits.

| fault | how it was found | mend |
| --- | --- | --- |
| A revert took the commits that came along for ones that had changed a key, and so clashed only without an index | 10 of 600 random stories | The walk now works out the marks of unmarked commits, and yields just those that pass |
| A row that was held with a dropped table had no author in a later conflict row. That split takes its tables from a second parent, and so has no edits to mark | by reading the code; 1,000 random stories missed it | Such a commit passes every filter for rows and tables |
| `blame` named a merge that had no edit of its own, and a shortcut passed over it | 1 of 4,000 made-up histories of one row | Such a merge doesn't displace an earlier parent's writer |

I could have added the missing test to the revert. But then two laptops could still make different things of one merge, whenever a later caller forgot. With exact filters, a narrow one fails in the smallest test.
For `blame` I first named the commit whose edit the merge repeats. The older model test refused that, rightly: no parent had the row, so the merge had brought it back.

`TestNoAnswerAboutAStoryDependsOnTheIndex` now compares with a walk in which every digest collides. That finds both a filter that is too narrow and a caller that trusts a digest.

## One finder for a merge's questions

A merge of many sources asks the same question for each: which of our commits decide, or import, or change a schema? Each such question had a window of its own, set up by hand.
A new question that had none read all 10,000 commits of a year's splits for each branch. Together with the exact filters, that took `review` of 300 branches from 3 s to 51.
Now the finder gives a window to any filter of traits and tags, and the list of windows is gone. The review took 3.7 s after that.

## Where it is kept

Files of its own would have needed their own locks, checksums and recovery. As chunks under the store's root, it is saved in the same step as the branch and collected like anything else.
It is 25 to 38 MB for a year. `verify` checks the chunks' hashes, and doesn't work the marks out again.

## Wrong guesses

- I thought that a merge changes the schema if it differs from any parent. Then every backlog that forked before an `ADD COLUMN` had the mark.
- Moving the counts' walk to the shared one made `BenchmarkHotCounts` 4 to 8 times slower: 0.8 and 1.8 s became 3.4 and 15. After the fix it took 1.5 and 3.0, at a higher load, so some of that loss may remain.
- I took the walks for all of `review`'s cost. With them gone, 3,000 branches still took 42 s, because each turn went through the conflicts of all earlier turns. Without that they take 13 to 16.
- I expected a clone to reach 15 s once it read each commit once, and not once for each table. It took 47, down from 129. [Catching up with a year](year-of-commits.md) has what came next.
- I took 0.6 s for the cost of `--at` an old date. That was on the laptop that made the survey, which probably still had tables from near that date. A fresh clone takes 5 to 7 s.
- I expected `lab age make` to run in steady memory. It takes 5.4 GB for 100,000 syncs, and I stopped a run for 500,000 at 387,800 and 14 GB. Under `GOMEMLIMIT=6GiB` a later run finished.

## Left as it is

An answer in a review used to play all turns again. [review-turns.md](review-turns.md) says how most no longer do.

Blame was changed in one case, so that it needn't read every merge. It now ignores a newer commit that wrote the same value, if the first parent has that commit and passed it over.

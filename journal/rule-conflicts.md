# A rule gives conflict rows

This replaces "What a breach holds" and part of "Rejecting" in [rules.md](rules.md).

## The problem

Accepting and rejecting were a second mechanism beside deciding, with their own record, messages and faults. They also took all of a sync at once. A curator who met a mass delete beside a day's real counts could keep both or neither.

## Options

| option | why not, or why |
| --- | --- |
| A conflict row for each held row | A mass delete has a million. Not built |
| Merge the held rows, and have `ours` put them back | Rows that were put back may have met other branches' work by then. It would need its own code for children, keys and definitions. Not built |
| **Merge the branch without its held rows, until the answer is `theirs`** | Chosen (880e635) |

There is one conflict row for each table and rule. The answer itself changes no table. It changes which commit the branch's turn merges: the branch, or a commit after it that takes the unaccepted rows out.
That commit is the first of a split, so the code that holds rows also turns them down, with all that is tied to them. Rows that are taken go through the merge like any others. The author gets the outcome by an ordinary merge.

`--accept` answers every such row with `theirs`. `--reject` writes the same resolutions with `ours`, in a merge that has the shared branch's tables.

## What `most-rows` holds

Only the rows that existed. I had once chosen all of the table's changes, because of someone who empties a table and imports it again under new keys: the inserts land, and turning the deletions down leaves every row twice.
That is still so, and docs/review.md says it. But holding the new rows kept a day's real work from everyone, for a slip that had nothing to do with it.

## Wrong guesses

| guess | what showed it | now |
| --- | --- | --- |
| If nothing on a branch can stand without its held rows, the commit that takes it out has the shared head's tables | In the simulation, an earlier branch of the same review had brought a crew's commit that this one had too. Taking out the second deleted those rows, with no conflict row | It starts from the shared head and the branch's bases (2b2769f) |
| That commit can be merged like any other | It gave a conflict row whose `theirs` was a stale value that nobody had written | It is entered as merged, and nothing is taken from it (faf75b4) |
| An answer to a rule stands whatever earlier answers change | An earlier branch's answer can tie more rows to the held ones | `ours` asks again if the row's text has changed (e923f9a) |
| A held row can be put back in a table that the same sync altered | In the model it came back with NULL in a new column whose default is `uuid()` | All of that table waits (b4ea32a). Three special cases went with it |
| A curator who reverts one held commit may take the rest of its branch | That let through what a rule held of the other commits | Such a merge vouches for nothing |

## The size of the code

The aim was that the machinery of accepting and rejecting would go, and that the whole would shrink. Its record and its messages went. But a branch's holds must be described, answered in turn and taken out, and decisions had to become writes.
`split`, `conflict` and `dispute` together have about 8,900 lines, where the first two had 7,575 at e862b83. So that aim was missed.

# What an earlier import did

The history has nothing of a file's values, since they may be corrected or dropped before the commit. So a later import reads what an earlier one did from its commit's diff, and from a mark that says that it was taken back. That reading was trusted even where it could not be right. Each such case is now either known exactly or asked about.

| case | what happens |
| --- | --- |
| The commit has other work in the table. | The record of a returning export says so. Another laptop then takes none of that commit back. For a plain file, the importing laptop knows it, and asks before it overwrites that commit's cells. |
| A curator turned down some of its rows. | Only those rows count as never imported. |
| Its revert was reverted, or restored away. | The later commit names the one that took it back, whose marks then don't count. |
| Another file repeats one of its counts. | The import asks whether that is a later save. |

## Options

A commit for each import would make the diff exact. It was rejected, since it would publish what was corrected before the commit.

Keeping a plain file's rows on the laptop would show just which cells were corrected. It would also keep dropped values from cleanup, so only a hash of the table is kept. The price is a question about any cell of such a commit. A correction that leaves no cell in the commit is found by [a note of which cells the import changed](bugs/T146-T148-corrections-that-wrote-nothing.md).

## What is left

That hash was on one laptop, and the next import from the same path replaced it. So [the commit now names the corrected cells](corrected-imports.md).

Two crews' files at one path still pass for two saves of one file, if the second has all the edits of the first.

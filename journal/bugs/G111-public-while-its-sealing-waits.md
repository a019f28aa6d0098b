# G111: a column was public again while its sealing waited

- **Found by** the tester of the guards, a model.
- **How it showed.** A colleague filled a cell just before the curator's `ALTER … TYPE PRIVATE` arrived, so that change waited. Every laptop went on writing the column in the clear. An older side branch did the same, which is a part of Cav57.
- **Cause.** Only the current branch's definition counted.
- **Fix.** A commit refuses a new plain value in a column that is private on any `main` that the laptop has heard of, or in work that waits. [The rule](../nothing-bared.md) has the options.
- **Tests.** `column-is-public-again-while-its-sealing-waits`, `side-branch-writes-a-private-column-in-the-clear` and `TestAPlantedSecretReachesNoHost`.
- **Cost.** That column takes no new value until the review, or until the branch has merged `main`. A commit reads the definitions of each review branch.

At first such a value in a linked file stopped the whole sync, which commits the file's edits. The file now keeps its edits, and the sync goes on. `linked-value-waits-for-its-columns-sealing` shows that.

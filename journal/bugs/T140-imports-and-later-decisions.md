# T140 to T145, T152 and T153: imports, and what is decided about them later

The tester of the operator's tools, a model, found them. Each script is in `testdata/faults/promises/merge`, and names its id. No cost was timed.

**T141 and T142.** A keyed export or a download was imported while its revert waited. It changed nothing but was recorded, so its rows never came again once the revert was accepted. F140's refusal was reached only by rows with made-up keys. Now `refuseUndecided` sees every draft, and refuses an export, a download or a plain list that repeats a keyed edit of such an import. That costs a wait for the review, for a nightly job too. Refusing every file for that table was not taken, since it stops colleagues' copies and new exports. Tests: `*-imported-while-its-revert-waits-*`.

**T143 to T145.** A revert that was withdrawn, or turned down with `resolve --ours`, still counted as undoing its import. So the next download brought back deleted rows, and an export's edit was dropped. A withdrawal never looked at the reverts behind the held commit. A review takes rows out of that held commit, and the search stopped there. Now both ask `marksAgainstHeld`, which looks through held commits: a revert falls for each table in which all its rows do. A withdrawal writes the answer as marks, so it can itself be reverted, but one made before this fix has none. A revert that fell only in part still counted, which was M220. The first try also took a restore from the revert itself for a withdrawal, and lost rows. Tests: `restored-revert-*`, `withdrawn-revert-*` and `revert-turned-down-by-ours-*`.

**T140 and T152.** A rejected download's flags lived on in a download that had inherited them before the decision, or if they had changed only a repeat. A record did not say which flags were its own, nor which repeats were its download's. Its JSON now has the optional members `given` and `form`, and `settleOptions` works the options out from the downloads that stand. Comparing a record with the one before needs no new member, but would forget a flag that is given again on purpose. Records of 0.5.0 keep what they inherited, and a first download keeps its flags. Tests: `*-replace-lives-on-in-the-next-download` and `rejected-download-of-a-repeat-leaves-its-flags`.

**T153.** A rejected row whose key was corrected before its commit never came in again. A commit forgets such a key on purpose, so nothing pairs the two. But the commit lacks a key that the import added, and adds one that the import lacks. If all of the latter were turned down, the former now count as turned down too (`formerKeys`). Forgetting all that a commit lacks was not taken, since a row that was just deleted would come back. It still does, if the same commit also has such an added row. If only some of those are turned down, nothing says which is which, and none comes again. Test: `rejected-row-rekeyed-before-its-commit-never-comes-in`.

**The fixes of T140, T152 and T153 were undone, and those three were [mended in another way](../what-stands-of-a-download.md).** The tester of the imports' fixes, a model, found two silent faults in e9d56324. Once a reverted download's `--null` or `--decimal` was forgotten, the next download read unchanged text differently, took it for the server's edit, and rewrote rows that stood: 1500 became 1.5 (T173). And `formerKeys` took an unrelated typed row for a corrected key, so a deleted row came back (T175, which is also M224). A later try might forget only the flags that don't change how text is read. The records have no `given` or `form`. Tests: `reverted-download-takes-a-flag-from-later-ones`, `rejected-typed-row-brings-back-an-exports-deleted-row` and `deleted-test-row-returns-once-a-typed-row-is-rejected`.

**T174 is open,** and came with the refusal of T141 and T142. `RevertWaits` sees only the held revert, so a feed stays refused after a curator's own revert of that download has landed. Settling the held one ends it.

# G109: a source forgot that a column is private

**Found by** the tester of the guards, a model. While its first table waited for review, the next night began again and sent every phone number in the clear.

**Cause.** The remembered options applied only while the table was there. A rejection or a revert lost them too.

**Fix.** `recallSecrets` reads them from every download in the history. See [the rule](../same-row-or-column.md).

**Test.** `source-forgets-that-a-column-is-private.sh` and `TestASourceKeepsItsSecrets`.

**Cost.** Beginning again does not give up an `--ignore`. `--column` does.

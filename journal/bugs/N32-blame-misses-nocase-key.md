# N32: `blame` and `log --key` missed a NOCASE key in another case

**Found by** a tester, a model, as a lead.

**Cause.** Both looked the key up by its bytes.

**Fix.** They first find how the table spells it. If its rows have gone or spell it in several ways, the log reads all the table's history and compares as SQL does.

**Test.** `internal/cli/testdata/blame_nocase.txt`.

**Cost.** A table with such a key is read whole. Not timed.

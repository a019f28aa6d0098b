# F24: a later save took back work by hand from the same commit

**Found by** the tester of import and export, a model. Ana committed an import together with some SQL. On Ben's laptop, the true answer for her later save undid the SQL.

**Cause.** Another laptop took the commit's whole diff for the import.

**Fix.** The commit says whether the table has other work, and the import then refuses to take any of it back. See [the rule](../imports-in-doubt.md).

**Test.** `later-save-takes-back-work-by-hand-of-the-same-commit.sh`.

**Cost.** One byte in the record of such a save. The file must go to the first laptop, or its edits into a new export. Earlier releases' commits lack the mark.

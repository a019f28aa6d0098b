# F15: a plain file undid a correction that was made before the commit

**Found by** the tester of import and export, a model. A list's 400 was corrected to 4, and both were committed together. The next list put 400 back.

**Cause.** The guard looked only at committed values, and 400 never was one.

**Fix.** The laptop notes the table's hash after each plain import. If the commit has another, the next file asks before it overwrites that commit's cells. See [the rule](../imports-in-doubt.md).

**Test.** `plain-file-undoes-a-correction-made-before-the-commit.sh`.

**Cost.** It asks about the cells that nobody corrected too.

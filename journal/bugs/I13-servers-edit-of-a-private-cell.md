# I13: a server's edit of a private cell never came

**Found by** the project's own list of known issues, and repeated by the tester of import and export, a model. Under `--private keep` the old value stayed every night.

**Cause.** A laptop that is no reader can't compare the two values, and always kept the old one.

**Fix.** It seals the download's value wherever the submission was edited. See [the rule](../same-row-or-column.md).

**Test.** `servers-edit-of-a-private-cell-never-comes.sh`.

**Cost.** Any edit of a submission clashes with the office's correction of its private cell. A list that has no count of edits, and changes only a private cell, still needs a reader.

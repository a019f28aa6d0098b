# I13: a server's edit of a private cell never came

**Found by** the project's own list of known issues, and repeated by the tester of import and export, a model. Under `--private keep` the old value stayed every night.

**Cause.** A laptop that is no reader can't compare the two values, and always kept the old one.

**Fix.** It seals the download's value wherever the submission was edited. A download whose mark of edits is missing or left out can't show that. At first a column called `KEY` was taken for such a mark, which was a wrong guess. So there `--private keep` is not remembered, and each import asks. A digest on the importing laptop was rejected, since a phone number can be guessed from it. See [the rule](../same-row-or-column.md).

**Test.** `servers-edit-of-a-private-cell-never-comes.sh`, `download-without-a-mark-keeps-an-old-private-cell.sh` and `list-that-changes-only-a-private-cell.sh`.

**Cost.** Any edit of a submission clashes with the office's correction of its private cell. A script that imports such a list on a laptop that is no reader must give `--private` each time.

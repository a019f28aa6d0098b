# F41: a renamed question emptied the old answers

**Found by** the tester of the clients, a model. The new heading found the old column by its name, and old submissions are empty under it.

**Cause.** Nothing recorded which heading, as the server wrote it, had fed a column.

**Fix.** Each download records that. What a column's new heading lacks is no edit. The first try passed over the submissions that this download lacked, and the next one emptied those. See [the rule](../what-a-download-says.md).

**Test.** `renamed-question-empties-the-old-answers.sh` and `TestOldAnswersOutliveEveryRenamingOfTheirQuestion`.

**Cost.** A new question, if the heading repeats some old answers and lacks others.

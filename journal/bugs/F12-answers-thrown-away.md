# F12: a source threw away every later answer to a question

**Found by** the tester of import and export, a model. It happened after two laptops added the question, after a rejection, and after its column was made again.

**Cause.** A heading whose column ID was missing counted as dropped, for good and in silence.

**Fix.** `headingsOf` goes by all the standing downloads, and prefers a column that the table has. A namesake is asked about, and a dropped column is named in a note. See [the rule](../same-row-or-column.md).

**Test.** `question-added-on-two-laptops-gets-no-more-answers.sh`, `rejected-question-never-comes-again.sh` and `remade-column-gets-no-more-answers.sh`.

**Cost.** A column that is made again stops the feed once.

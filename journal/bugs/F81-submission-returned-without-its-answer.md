# F81: a submission returned without its old answer

**Found by** a tester of the fixes, a model. After a renaming, one `--replace` lacked a submission, and the next added it again with no age.

**Cause.** Since the fix of F71 the deletion passes, and the server no longer sends that answer.

**Fix.** The import asks before it adds such a row (`askReturned`). Putting the answer back was rejected: the server may have emptied it meanwhile, and the column may have become private.

**Test.** `spared-answer-is-lost-if-its-submission-returns` and `TestASubmissionThatReturnsWithoutItsOldAnswerIsAskedAbout`.

**Cost.** That question, whose answer is `--same-as returned`. The user must copy the old answer from the history. Each new row that is empty in such a column is looked up in the earlier downloads.

# F13: an edited repeat lost the answer to a question that had left the form

**Found by** the tester of import and export, a model. A name was corrected on the server, and that member's age was emptied. So was her photo, in a download without media.

**Cause.** The new row had the download's cells alone, and nothing clashed since the office had not touched the old one.

**Fix.** `guardLostAnswers` takes such answers out of the merge's base, so they clash as the office's work would. A photo of the same name stays.

**Test.** `edited-repeat-loses-an-answer-that-left-the-form.sh`.

**Cost.** One conflict row for each such submission.

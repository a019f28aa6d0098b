# S71: a code that lost its E in an export got it back

**Found by** the tester of the fixes to imports and times, a model. The plots `12E` and `13E` were corrected to `12` and `13`, and the import kept the old ones with only a note. It came with the fix of S69, and no release has it.

**Cause.** R writes `12E` as `12`, and the import asked about that only if it was the file's one respelled cell.

**Fix.** It asks about every such cell, whatever else was respelled. That holds for `10L`, `1,2` and `1 1/2` too.

**Test.** `sheets/compass-letter-that-is-taken-off-comes-back` and `TestSeveralCodesThatBecomeNumbersAreAskedAbout`. `TestALoneCodeThatBecomesANumberIsAskedAbout` had demanded silence beside a respelled `007`, and now demands the question.

**Cost.** One question for a file in which a program did respell such codes. As for other respellings, `--base` answers it, so with that flag the old codes are kept with a note. That is [S80](S80-code-gets-its-letter-back-under-base.md).

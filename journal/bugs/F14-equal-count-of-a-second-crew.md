# F14: the second crew's equal count was dropped

**Found by** the tester of import and export, a model. Two copies of one export each raised a `COUNTER` from 10 to 13, and the result was 13.

**Cause.** A file with all the edits of an earlier one was taken for its later save. Only equal rows without a key were doubted.

**Fix.** An equal count is doubted too, unless this laptop imported the same path. See [the rule](../imports-in-doubt.md).

**Test.** `second-crews-equal-count-is-dropped.sh`.

**Cost.** A later save with counts takes `--same-as` under another name or on another laptop.

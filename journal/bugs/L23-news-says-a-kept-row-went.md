# L23. News said that a kept row was deleted, or brought back

**Found by** the tester of the fixes of answers, a model.

A curator took `ours` in a clash over a row's key. Its author heard that it was deleted, or that it was brought back. It came with a fix of [L7](L7-news-false-or-missing.md).

**Cause.** That fix followed only the moves since the merge opened, and `ours` makes none. So the loser's key looked like a row that had gone.

**Fix.** A row that an answer kept is also sought under the other keys of its conflict.

**Tests.** `news-says-row-was-deleted-when-my-new-key-is-upheld` and `news-says-row-was-brought-back-when-a-new-key-is-refused`.

**Cost.** Not measured.

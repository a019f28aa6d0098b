# Q101, Q103, Q105: an overruled author was told that his rows needed no answer

**Found by** the tester of the history's fixes, a model. They came with the fix of [A328](A328-clean-review-was-not-told.md).

**How it showed.** Beside the true news, a sync said that a review had let in rows which needed no answer. But they had lost to another branch of that review (Q101), the review had itself been overruled (Q103), or there was an answer to them (Q105).

**Cause.** The news looked only for answers that name the author's branch as theirs. An earlier branch is the `ours` of a later one's conflict row, and a later review may overrule this one. By reading, Q105's answer was void, and so was skipped.

**Fix.** That guess is undone. The line is given only if neither the review nor any higher commit has an answer or turns work down. Undoing all of A328's fix was considered, but the plain case is right.

**Test.** `overruled-author-is-told-that-his-rows-were-let-in`, `review-that-was-overruled-is-told-as-letting-rows-in` and `answered-author-is-told-that-no-answer-was-needed`.

**Cost.** A328 is open again where there is such an answer, even about other people's rows: the author hears nothing. `author-is-not-told-that-his-row-was-let-in-beside-an-answer` shows it, and is expected to fail.

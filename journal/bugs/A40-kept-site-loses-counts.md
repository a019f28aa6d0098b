# A40: a site that was kept for two held additions lost counts

**Found by** a tester of the merge's fixes, a model.

**How it showed.** The second addition clashed with the kept row, and `theirs` then gave 11 in place of 19. A later addition was held too (A41).

**Cause.** Since [A1's fix](A1-kept-site-lacked-landed-work.md), a kept row has the deleting side's additions. The book of counts still took the answer to have left those out, so the count looked set.

**Fix.** An answer that overrules a deletion leaves no addition out. Those of earlier releases still do, and so do those that a merge of several branches only assumes. The first version missed the latter, and `TestEveryEditIsKeptUnderBothRules` found a needless clash of counts.

**Test.** `kept-site-with-two-additions-loses-counts` and `addition-is-held-after-a-site-was-kept`.

**Cost.** None.

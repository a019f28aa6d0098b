# A329: a kept visit lost a landed count

**Found by** the tester of field stories, a model.

**How it showed.** Cy's heron landed in a visit, which Ben deleted. Ana, who had heard of neither, entered herons there. When the curator kept the visit, Cy's row got a conflict row whose only answer dropped it.

**Cause.** The merge never saw the two inserts together. An answer took them for two rows that wanted one key.

**Fix.** `conflict/put_inserts.go` joins them as a merge would, whichever an answer puts first. It does so only if both had one first key, and neither side knew the other's row or an older one under that key. The first try also asked that the review's base lack the row, and never applied: that base has a placeholder there. The second missed the order in which the visit is answered first.

**Test.** `kept-visit-loses-a-landed-count-that-is-told-as-brought-back` and `returning-count-meets-a-new-one`.

**Cost.** One lookup for each row that comes back. The old conflict row or refusal remains if the row was edited by hand in the merge, if a rule holds it, or if several deletions disagree on it. `both` can't part the joined row.

# A329: a kept visit lost a landed count

**Found by** the tester of field stories, a model.

**How it showed.** Cy's heron landed in a visit, which Ben deleted. Ana, who had heard of neither, entered herons there. When the curator kept the visit, Cy's row got a conflict row whose only answer dropped it.

**Cause.** The merge never saw the two inserts together. An answer took them for two rows that wanted one key.

**What was tried.** c029ca06 joined them as a merge would, whichever an answer put first. It did so only if both had one first key, and neither side knew the other's row or an older one under that key. The first try also asked that the review's base lack the row, and never applied: that base has a placeholder there. The second missed the order in which the visit is answered first.

**That was undone.** With it, answers deleted landed rows whose UNIQUE value had been reused (A363, A364), and A29's story had no answer that kept the colleague's sample. Without it, the conflict row at least shows the count that goes.

**Tests.** `kept-visit-loses-a-landed-count-that-is-told-as-brought-back` and `returning-count-meets-a-new-one`.

**The cure.** Keeping the visit is refused. After the revert that this names, an ordinary merge sees both inserts, and `add` gives their sum. See [the decision](../answers-never-guess.md).

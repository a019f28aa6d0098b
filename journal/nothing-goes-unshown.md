# Nothing of the losing side goes unshown

**The rule.** `conflicts` and `resolve` name the work that an answer overrules outside its conflict row. It ends Y1, Y2, A10 and A20, and covers part of I11 and what is left of A12.

| option | what came of it |
| --- | --- |
| Compare the tables before and after an answer. | That was there already. It can't see work that the tables never had, or a child whose parent has become another. |
| Give each value in a dropped column a conflict row of its own. | Not built. Neither side of such a row converts anything, so each would have to be answered twice. The column's one row lists the values instead, as JSON that SQL can read. |
| Make two inserts with children a tangle. | Not built. `ours` on the spelling of a species would then drop a crew's counts. |

Y13 is not ended. A crew now sees the mass in the conflict row, from which the guide converts it. But `resolve --ours` still drops it without a curator, since `ours` always ends a merge.

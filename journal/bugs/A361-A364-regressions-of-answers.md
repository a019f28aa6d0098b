# A361 to A364: what three fixes of answers brought with them

The tester of the answers' fixes, a model, found these, and read their causes from the code. A363 and A364 ended when A329's fix was undone. The other two are open, and no cure was tried. Their fixes stay, since the bugs that those mend were silent.

| bug | how it shows | made by | cause |
| --- | --- | --- | --- |
| A361 | A curator's `revert` of a held addition is refused once its author's answer has landed. A rejection works. | T150's fix | `markIfWithdrawn` probably doesn't ask whether she had that answer. |
| A362 | A correction waits in a column that the writer of the equal row never had. | A325's fix | `isCorrected` asks only whether the base has the column. |
| A363, A364 | An answer for a returning count deletes a landed row if that count's UNIQUE value has been reused. `resolve` names the deletion, but `conflicts` doesn't show it beforehand. | A329's fix | The joined row meets the reused value. An older weakness deletes the row if the new count has another key. |

The list of open bugs names the scripts of A361 and A362. Those of the others are `kept-visit-deletes-a-row-that-reused-a-tag` and `answer-for-a-tag-deletes-both-counts`.

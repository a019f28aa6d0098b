# A361 to A364: what three fixes of answers brought with them

The tester of the answers' fixes, a model, found these, and read their causes from the code. They are open, and no cure was tried. Each fix stays, since its own bug was silent or left no right answer, and takes fewer steps.

| bug | how it shows | made by | cause |
| --- | --- | --- | --- |
| A361 | A curator's `revert` of a held addition is refused once its author's answer has landed. A rejection works. | T150's fix | `markIfWithdrawn` probably doesn't ask whether she had that answer. |
| A362 | A correction waits in a column that the writer of the equal row never had. | A325's fix | `isCorrected` asks only whether the base has the column. |
| A363, A364 | An answer for a returning count deletes a landed row if that count's UNIQUE value has been reused. `resolve` names the deletion, but `conflicts` doesn't show it beforehand. | A329's fix | The joined row meets the reused value. An older weakness deletes the row if the new count has another key. |

The list of open bugs names their scripts.

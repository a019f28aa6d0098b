# A revert asks in either order

A revert must not take out what a colleague has entered too. The command `revert` checked the work that its author had heard of, and nothing checked the rest ([A111](bugs/A111-offline-revert-undid-an-equal-correction.md)). Now one search, in `merge/base_reverts.go`, serves the command and the merge. In a merge it runs for each standing revert of a shared commit, against the work that only the other side has.

| option | outcome |
| --- | --- |
| Treat every merge that brings a revert as a review. | Not built. Every other edit of that sync would clash with values that were changed and put back. |
| Search the places that the reverted commit changed. | Not built. An answer may have left some of them alone, so the search takes the revert's own changes. |
| Give the kept copy of a sheet a second birth when the other is dropped ([A110](bugs/A110-revert-took-the-last-copy-of-a-sheet.md)). | Not built. A rejection writes no rows, and older answers have left no mark. The history has both imports, so the search reads those. |

A revert that has landed is read again in the review of other rows of its sync. So a cell is marked only if the base still has the value that the revert took out.

# Three checks that had become too lenient

Each had been changed to pass a right result, and then passed a wrong one too. A review of the changes, by a model, gave a story for each. Those are tests now.

| check | what it let through | what it excuses now | test |
| --- | --- | --- | --- |
| The model, where one empties a cell and another writes in it | any pick, once the old value had ever been restored | only a restoring that one of the two had not been shown | `TestARestoringThatBothHaveSeenExcusesNoPick` |
| The model, where an answer brings a row back | a later answer that overwrote the row | only an absence that no answer for that branch or an earlier one has ended | `TestALaterAnswerLeavesARowThatCameBack` |
| The outside check, where a copied folder waits whole | a cause in work that the original did after the copying | only earlier work | `TestACopyHasOnlyTheWorkFromBeforeItWasMade` |

For the second I first counted no absence that any earlier answer had ended. That failed a right result in half of its runs. A later branch's answer had brought the row back first,
and the earlier branch, which comes first in the review, then brought back its own version. So an answer now names its branch.

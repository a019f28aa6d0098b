# V19: a rule settled private clashes at random

- **Found by** a tester of the page, a model.
- **How it showed.** `UPDATE trail_conflicts SET value = max(ours, theirs)` gave about half of twenty private cells the smaller number.
- **Cause.** The guard refuses sealed cells by their column's type, and those columns have none.
- **Fix.** Wherever the guard would refuse a private column, a column that holds the cells of any other is checked while the statement runs. That covers `trail_diff`, `trail_resolutions`, `trail_held` and members of a row's JSON. Revealing such cells unasked was rejected, since a statement could then copy a secret to a plain column without naming `reveal`.
- **Tests.** `TestARuleNeverGoesBySealedText`.
- **Cost.** In a survey with private columns, a rule over all conflict rows must leave the private ones out first, or use `reveal`.

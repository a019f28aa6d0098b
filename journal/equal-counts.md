# Equal counts

Two equal whole numbers may be one fact or two. A lost count is worse than a question, so the merge asks in the two cases where they are likely to be counts: one side added (A8), or both inserted them in a table of observations (A9). It never adds them up by itself, but `resolve --add` does.

## Tried

- Two inserts under one key always ask. Two crews who add one new species would wait, and so would all their counts of it.
- Ask where the two rows' children differ. The outcome would depend on how the work was cut into syncs.
- Go by the column's type at the merge. Additions to a `COUNTER` that later became an `INTEGER` then clashed, and those to an `INTEGER` that the other side had made a `COUNTER` added up. Each addition now goes by the type that its own commit has.
- Ask also where the key has several columns, or a time. That ends [Cav2](bugs/Cav2-equal-counts-without-a-foreign-key-become-one.md), but two people's one sheet of rainfall then clashes, and merge case 07 fails.
- Ask only in a table that has a foreign key, as 0.5.0 and 0.6.0 did. Two crews' three herons became three in a flat table.

## Chosen

Equal inserted counts clash in every table but one that another table refers to. Merge case 07 and Cav2 differed in nothing but names, so no rule could pass both, and the case now has measures in a `REAL`. The price is a question where two people enter one sheet of whole numbers, or both refresh one summary. Three of 634 stories met that question.

## What is left

Equal typed rows are one row in a table with children and a key of its own. Nothing tells them from one list that was entered twice.

# A row from before a column has its first default

**The rule.** A row that lacks a column gets what `ADD COLUMN` gave the rows that were there. It ends Y18 to Y21, and the price that [late-defaults.md](late-defaults.md) names.

| option | result |
| --- | --- |
| Change every conversion | Not built. Old commits would no longer rebuild to their hashes. |
| The first default for old rows, and the present one for a stale laptop's new rows | Not built. A count of 2025 would become one of 2026 by being synced late. |
| The first default for all, in the merge's own converters | Built, and narrowed. New rows got placeholders and slips (Y54, Y58). |
| The same, but not for new rows if that default was withdrawn | Taken. |

A first default counts as withdrawn if it is NULL, if the column has no default now, or if no commit since the base had it. The rows that a side inserted then get the present default, as in 0.5.0.
The converters do that too, so conflict rows and answers agree with the merged rows.

A first default that no row has any more counted as withdrawn too, which gave last year's rows the new year (Y73). Telling deleted rows from corrected ones would not do, since a season may be cleared with `UPDATE`. So each such row is now a question.

A rebuild that changes a default now keeps the first one too. If both sides add one column with different first defaults, they clash wherever their rows differ.

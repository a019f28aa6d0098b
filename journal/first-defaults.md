# A row from before a column has its first default

**The rule.** A row that lacks a column gets what `ADD COLUMN` gave the rows that were there. It ends Y18 to Y21, and the price that [late-defaults.md](late-defaults.md) names.

| option | result |
| --- | --- |
| Change every conversion | Not built. Old commits would no longer rebuild to their hashes. |
| The first default for old rows, and the present one for a stale laptop's new rows | Not built. A count of 2025 would become one of 2026 by being synced late. |
| The first default for all, in the merge's own converters | Taken. |

One exception remains. A column with `REFERENCES` must be added without a default, and gets one afterwards. Its first default is NULL, which nobody means for new rows. So the rows that a side inserted get the present default there.
That is done after the rows are merged, so a new row that only an answer brings in has NULL.

A rebuild that changes a default now keeps the first one too. If both sides add one column with different first defaults, they clash wherever their rows differ.

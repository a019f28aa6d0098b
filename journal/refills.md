# Rows that a query put back

**Replaced by [row-marks.md](row-marks.md).** This is how it was up to 0.4.0.

Three passes over rebuilds and refills each broke something (M3, M35, M43, M44, M50). They had one tool, a mark that made the whole table clash, and tried to guess from a statement's source whether to use it.
Every guess was either too wide or unsound, since the same statement refreshes a summary and renumbers a list.

**The rule.** Where nothing traced a row, it is the old row only if it is just as it was, in its key and every column. The rows that changed are in doubt, and stand or fall together. The source of a statement no longer decides whether a key is believed.

| what happened | the record | who is in doubt |
| --- | --- | --- |
| `INSERT … SELECT` put another row under a committed key | a replacement in the moves, and field 64 (`query/refill.go`) | the rows that such commits added or replaced, and all that the side has lost (`merge/moves/refills.go`) |
| A revert or a restore took a refill back | field 64 | the same |
| A copy was filled in an untraced way | the mark, as before | all rows that the side changed (`merge/rebuilt.go`) |
| An older table took the name, and is no copy or was edited beside its original | none: the merge reads the commits | the same |

The last two use what the merge already had for a side whose old and new keys disagree. They still clash whole if a column is gone, since rows that differ only there would look unchanged.

Five relatives came after that, and widened the record without changing the rule.

- Field 64 is also written when a query copies whole rows of the table (M68), or rows of a relative, into a table that isn't empty (M56). The group then takes the rows that the side removed, and not those that it only edited.
- It is written when no key can find the old rows, since the table had none or another. The merge then doubts all that the side changed (M55).
- Rows that are typed in beside a refill are compared as its own are (M61). The working set lists the committed keys under which rows were inserted, so updated rows are left alone (M66).
- The commit's refilled table is found by the base's identity too (M57).
- `Layout.MayRenumber` tells the split and the families that a table's keys may be other rows' (R56, M59).

## What was turned down

- **The mark for refills too.** It is a change of definition, and puts all of a side's rows in doubt. One corrected day in a large table would have made edits of different cells clash for every stale laptop.
- **Replacements alone.** They passed the scripts. But the tangle then had one key, so taking the editor's side left the weir at both its old and its new number. Field 64 makes one group of them.
- **Knots.** A knot believes a row whose cells are equal in the merged layout, which is wrong once the other side has dropped the column that differs.

## What it broke

The split took a replaced row for a moved one, so `most-rows` no longer saw that a refill's rows came back, and let them land twice. Two scripts of R6 caught that. `unmovedRows` now leaves out only real moves.

## The cost

`INSERT … SELECT` into a committed table looks each new row up in the last commit. A merge reads a refill's edits if the table has a contested row or a foreign key. Neither was timed.
A row that `DELETE` and `INSERT … SELECT`, or `REPLACE … SELECT`, corrected from an unrelated table used to merge cell by cell. It now clashes with any edit of that row.

Two rows that are equal in all but their keys can still trade places unseen. Only their children could tell.

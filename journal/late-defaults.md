# A new column's default, in rows that didn't know of it

## The problem

The office adds `occurrence UUID DEFAULT (uuid())`, which fills its rows. A sample that Ann added meanwhile got NULL, with no clash, since only a constant default was part of converting a row.

## Options

- **Put it in the conversion.** That is part of the format: every laptop converts rows when it rebuilds a commit, so old commits would no longer rebuild to their hashes. And a row whose key Ann corrected
  would seem to have been edited, and would clash.
- **A conflict row.** All three sides of it would be NULL, so there is nothing to choose between, and every stale laptop's new rows would wait for a curator.
- **Refuse such defaults in `ADD COLUMN`**, as SQLite does. The released manual promises them.
- **Fill the cells after the rows are merged.** The merge commit holds the result, so the format is untouched. This was chosen.

A merge must be the same everywhere, so chance is drawn from the column's id and the row's key, and the clock stands where it did for `ADD COLUMN`. A default that mixes the two has no such value, and is refused.

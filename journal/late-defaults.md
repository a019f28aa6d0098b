# A new column's default, in rows that didn't know of it

## The problem

The office adds `occurrence UUID DEFAULT (uuid())`, which fills its rows. A sample that Ann added meanwhile got NULL, with no clash, since only a constant default was part of converting a row.

## Options

- **Put it in the conversion.** That is part of the format: every laptop converts rows when it rebuilds a commit, so old commits would no longer rebuild to their hashes. And a row whose key Ann corrected
  would seem to have been edited, and would clash.
- **A conflict row.** All three sides of it would be NULL, so there is nothing to choose between, and every stale laptop's new rows would wait for a curator.
- **Refuse such defaults in `ADD COLUMN`**, as SQLite does. The released manual promises them.
- **Fill the cells after the rows are merged.** The merge commit holds the result, so the format is untouched. This was chosen first.

A merge must be the same everywhere, so chance is drawn from the column's id and the row's key, and the clock stands where it did for `ADD COLUMN`. A default that mixes the two has no such value, and is refused.

## Filling afterwards missed rows

The reference model then found NULL in rows that a hold put back, that an answer wrote, or that had moved: about 60 of the 100 stories that failed in a sweep of 14,000. It also found that if both sides added the column and one
cleared a cell, the other's value won in silence, since NULL was also what the base had.

So the first option was taken after all, in a form that leaves the format alone (628dc87). Only the merge's own converters give the default, and the base gets it too. What `ADD COLUMN` wrote is then no change at all, and the
code that told a backfill from an edit went. The price is that a default which was changed after `ADD COLUMN` makes the old rows look edited.

The objection about corrected keys was right, in a way that I had not foreseen. A value that is drawn from a key goes with the key, and so two rows got one UUID when a key passed between them. A row that is merged by identity now takes
the other side's value, or one drawn from all of its cells. A row that a stale laptop moves, and that nobody else touched, still gets the UUID of its new key.

## Drawn from the ID

Once rows had IDs, the model found two more ways to one UUID in two rows, both through answers: a tangle's untouched row, and a column that came back. Each drew from a key that another row had had.
I could have given each of those places the other side's value, as the merge by identity does. But any other caller of a converter would have had the same fault. So chance is now drawn from the row's ID. A row without a mark has its key for that, and gets what earlier releases gave it.

An ID can gain a birth, when two inserts become one row, and its draw then changes. Such a row is merged by identity, and keeps the value that it was given.

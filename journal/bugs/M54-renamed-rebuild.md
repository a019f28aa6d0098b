# M54: a renamed rebuild was taken for a dropped table (partly open)

The merge's model found it.

**How it showed.** A table was rebuilt through a view and later renamed. A colleague who had edited it was told that it was dropped, and `ours` left both tables.

**The cause.** Such a copy inherits no columns, so it never got the table's identity. Only its name tied the two. The first guess, that `handOver` withheld the identity, was wrong: that happens only without a key.

**The fix.** `AdoptNamesakes` gives a marked copy the identities of the table whose name it takes.

**Test.** `merges/renamed-rebuild-is-taken-for-a-dropped-table`.

**The cost.** Not measured.

**Still open.** A table that is dropped, made again and filled by hand, one without a key, and one that was committed before it took the name, are still tied by their names alone. Passing the identity on at `CREATE TABLE` would hide a later copy from `planCopy`. `merges/table-typed-in-again-and-renamed-is-taken-for-dropped` shows the first, and is expected to fail.

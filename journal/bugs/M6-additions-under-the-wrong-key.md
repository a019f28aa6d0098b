# M6: additions were looked up under the wrong keys

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** After sites were renumbered and their counts had followed, a typed count was summed, and pure additions were held.

**The cause.** The additions under all of a row's present keys were pooled, though other rows had those keys in some of the commits.

**The fix.** For a row that had to do with a move, each commit's additions are read under the key that the row had in that commit (`counts/moved.go`). `moves.Stops` shares one route among the commits between two moves. An addition in the commit that moves its row is recorded as setting the count, as the manual says.

**Tests.** `merges/typed-count-is-summed-after-sites-are-renumbered`, `merges/additions-clash-after-sites-are-renumbered`, `merges/addition-made-under-an-older-key-clashes`, and a story with two swaps.

**The cost.** One walk along the commits since the base, and a route for each run of them. Not measured.

The first try found an addition under its old key, but not the answer that had left it out there. A story showed that.

# M57: an answer lost a row of a refill that was copied

The tester of the merge's fixes, a model, found it.

**How it showed.** One commit refilled a table and copied it, and the next put the copy in its place. The tangle had one key, and an answer left one row twice and lost another.

**The cause.** The merge looked for the merged table in the refill's commit, and found the copy.

**The fix.** It looks for each version of the table, and takes the one that field 64 names.

**Test.** `merges/copy-of-a-refill-loses-a-row-in-an-answer`.

**The cost.** Not measured.

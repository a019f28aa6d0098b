# Z2: one row couldn't be merged after a large renumbering

**Found by** the tester of size and bad links, a model.

**How it showed.** Four million counts followed their species to new keys. A colleague's sync of one count then ran out of memory on a laptop of 4 GB.

**Cause.** `DiffByID` paired the halves of all moves in a map, and the merge kept both ends of each in two more. That took about 700 bytes for each moved row.

**Fix.** `DiffByID`, through which every reader of moves goes, sorts the halves in bounded memory. The merge keeps the two keys of each move in one sorted list.

**Test.** `one-row-after-a-renumbering-runs-out-of-memory`.

**Cost.** Memory still grows, by 36 bytes and the two keys for each move. A large sort uses the system's folder for temporary files. Z3 and Z4 have other causes, and still fail with this fix.

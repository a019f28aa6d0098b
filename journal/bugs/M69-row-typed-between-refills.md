# M69: a row typed between two batches of a refill took an edit

**Found by** a tester of the fixes of remade tables and refills, a model. 0.3.0 has it too.

**How it showed.** Ann emptied the sites, took the ford back as it was, typed the spring in as site 1 and took the weir back as site 4. A colleague's note on the weir landed on the spring.

**The cause.** The first batch dropped the list of vacated keys, but changed no row and so left no mark of a refill. The typed row was neither listed nor compared.

**The fix.** The list now gives way to a note in the working set that each later row is compared as it is inserted (`startComparing`).
Keeping the list was turned down. Each batch would have read all the earlier ones again, and taken a row that was updated in between for a replaced one.

**Test.** `merges/row-typed-between-two-refills-takes-an-edit`, and the last stories of `merge/testdata/refills.story`.

**The cost.** After such a batch, each `INSERT` into that table looks its rows up in the last commit, until the next. It was not timed.

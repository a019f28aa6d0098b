# N31: a dump with `AUTOINCREMENT` was refused

**Found by** the second tester of clients and connectors, a model. It said that there is no table `sqlite_sequence`.

**Cause.** A dump restores SQLite's counters by writing to that table.

**Fix.** Those two statements are passed over, since made-up keys need no counter.

**Test.** `clients/dump-with-autoincrement-is-refused`.

**Cost.** Not measured.

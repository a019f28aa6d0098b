# N47: a dump of a database that had been analysed was refused

**Found by** the tester of clients and connectors, a model. 0.3.0 had it. Loading it failed with "no such table: sqlite_stat1".

**Cause.** Of SQLite's own tables, only writes to `sqlite_sequence` were passed over.

**Fix.** So are those to `sqlite_stat1` up to `sqlite_stat4`.

**Test.** `clients/dump-after-analyze-is-refused`.

**Cost.** None.

# G105: a linked file rounded a private number

**Found by** the tester of the guards, a model. 51.123456789012344 came in as 51.1234567890123.

**Cause.** The column was `TEXT`, for its sealed cells, and SQLite cuts a number there to 15 digits.

**Fix.** A text of 13 to 15 digits is a conflict row. As a `REAL`, the column's sealed cells would be read as zeros. Giving it no type in a `.sqlite` file was tried, and undone for the same reason (J50).

**Test.** `linked-file-rounds-a-private-real`, and `TestAPrivateRealThatAGeoPackageHasCutIsAskedAbout`.

**Cost.** That question. A number whose 13th to 15th digits round to zeros, as 0.1 + 0.2 does, still loses its last bits unasked: nothing in the file shows them. A `BEFORE` trigger, a `CHECK` and a generated column were tried, and each is already given text, just as if `0.3` had been typed. Only asking about every private real would end that. So it is a limit in the manual, which `linked-private-real-is-what-the-file-shows` tests.

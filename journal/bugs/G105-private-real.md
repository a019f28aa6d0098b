# G105: a linked file rounded a private number

**Found by** the tester of the guards, a model. 51.123456789012344 came in as 51.1234567890123.

**Cause.** The column was `TEXT`, for its sealed cells, and SQLite cuts a number there to 15 digits.

**Fix.** In a `.sqlite` file the column has no type. A GeoPackage allows no such column, and as a `REAL` its sealed cells would be read as zeros. So there, and in older files, a text of 13 to 15 digits is a conflict row.

**Test.** `linked-file-rounds-a-private-real`, and `TestAPrivateRealThatAGeoPackageHasCutIsAskedAbout`.

**Cost.** That question. In a GeoPackage, a number whose 13th to 15th digits round to zeros, as 0.1 + 0.2 does, still loses its last bits unasked: nothing in the file shows them.

# S41: jsonlite's five decimals counted as edits

**Found by** the tester of the fixes to files and SQL, a model.

A file that `stream_out` had saved cut 51.12345678 to 51.12346 in the table.

**Cause.** Only the four decimals of `toJSON` were known.

**Fix.** Five are known too, unless the file still has an exported real with more.

**Test.** `sheets/stream-out-rounds-every-real`.

**Cost.** Rounding every real to five decimals on purpose needs `--verbatim`.

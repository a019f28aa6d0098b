# S65: a mailed file with no unchanged row overwrites a colleague's new row (open)

**Found by** the tester of the last fixes of the page and SQL, a model. A mailed CSV file in which every row is new or corrected can overwrite a colleague's new row with the same key, and its count. Mail a workbook.

**Cause.** From reading, the question needs `IsCopy` in `origin/check.go`, and such a file passes for a list of corrections. 0.3.0 has it too, and S63's fix misses it.

No fix was tried.

**Test.** `sheets/mailed-file-with-no-old-row-overwrites-a-count`, which is expected to fail.

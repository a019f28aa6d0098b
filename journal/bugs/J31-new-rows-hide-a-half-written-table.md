# J31: new rows hid a half-written table

**Found by** a tester of the fixes to files and SQL, a model.

**How it showed.** A script emptied 100 rows, and wrote 30 new and 70 old ones. The other 30 were deleted unasked.

**Cause.** The rule compared the table's two sizes.

**Fix.** It counts the old rows that are lacking.

**Test.** `new-rows-hide-a-half-written-table`.

**Cost.** A replaced table in which over five keys have changed is asked about too.

# I36: a renamed column doubled a linked file

**Found by** the project's own benchmark of linked files.

**How it showed.** After a column was renamed, the refresh locked a file of 10 million rows for 91 s, and doubled its size.

**Cause.** Every change of a definition but an added column had the table written again beside the old one.

**Fix.** Columns are renamed in place. SQLite refuses that while a view or a trigger in the file is broken, and the table is then written again as before. So is one whose columns swap their names, or whose renamed column holds a place or a BLOB.

**Test.** `renamed-column-doubles-a-linked-file`.

**Cost.** None. A dropped or retyped column still has the table written again. That stays open as Z31, with the script `dropped-column-doubles-a-linked-file`. SQLite can drop a column in place, but we have not shown that this leaves none of its values in the file.

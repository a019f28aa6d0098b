# F16: after a renumbering, a plain file overwrote a colleague's value

**Found by** the tester of import and export, a model. Nothing asked.

**Cause.** History is searched by key, and Ben's edit was under the old one.

**Fix.** For a row that has had another key, `searchMoved` looks whether anybody else has written that value in that column. The first try counted anybody else's edit of the table, and asked about a row that Ben had never touched.

**Test.** `plain-file-overwrites-a-colleague-after-a-renumbering.sh`.

**Cost.** A plain file that changes such a row reads all the table's edits, and an equal value in another row asks too.

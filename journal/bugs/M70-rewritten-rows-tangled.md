# M70: rows that were rewritten in place tangled beside a row from an archive

**Found by** a tester of the fixes of remade tables and refills, a model. The fix of M61 brought it in.

**How it showed.** One commit ran `REPLACE INTO traps SELECT id, upper(name), note FROM traps` and took a row from an archive. A colleague's note in another column waited in a tangle.

**The cause.** `REPLACE` listed each key as vacated, also where the statement says that the row is the same.

**The fix.** Such a statement sets `Rewrites`, and a row that takes its own place vacates nothing.

**Test.** `merges/rows-rewritten-in-place-clash-beside-a-row-from-an-archive`.

**The cost.** Not measured.

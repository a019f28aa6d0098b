# Cav30: an overtyped row took the old row's children

**Found by** a reading of the manual's caveats, and shown by the tester of import and export, a model. A new site was typed over an old one, and got its samples.

**Cause.** A label alone made it the old row under a corrected key.

**Fix.** The import asks if most of the other cells have changed too. At first that took two cells, and so missed a table of two columns. See [the rule](../same-row-or-column.md).

**Test.** `overtyped-row-takes-the-old-rows-children.sh` and `overtyped-row-of-two-columns-takes-the-children.sh`.

**Cost.** Correcting a key and most of its row at once takes `--exact-keys`.

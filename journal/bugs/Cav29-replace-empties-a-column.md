# Cav29: `--replace` emptied a column that the file lacks

**Found by** a reading of the manual's caveats, and shown by the tester of import and export, a model. All the lab results went, with only a note.

**Cause.** That is what the flag was defined to do.

**Fix.** The note has become a question, whenever a filled cell would change. Keeping such cells unasked was tried, and made `refuseLostCells` refuse an ordinary `--replace`.

**Test.** `replace-empties-a-column-that-the-file-lacks.sh` and `TestReplaceAsksBeforeItResetsAColumn`.

**Cost.** A script that relies on the emptying needs `--base now`.

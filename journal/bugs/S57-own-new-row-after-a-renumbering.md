# S57: a sheet's own new row clashes after its parent was renumbered (open)

**Found by** the third tester of clients and connectors, a model. Ana imports a sheet with a new count, its site gets another key, and she corrects that count in the sheet. The second import gives a tangle, and `--theirs` gives the right rows.

**Cause.** From reading, the file's base is the export with the first import's rows, but the merge is told that it is the export's commit. The moves since that commit are only those of rows that it had, so the new row seems deleted, and another added. Naming the first import's commit would lose the moves and additions before it. No fix was tried. 0.3.0 has it too.

**Test.** `sheets/own-new-row-clashes-after-parent-is-renumbered`, which is expected to fail.

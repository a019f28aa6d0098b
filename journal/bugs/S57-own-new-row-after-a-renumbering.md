# S57: a sheet's own new row clashes after its parent was renumbered (open)

**Found by** the third tester of clients and connectors, a model. Ana imports a sheet with a new count, its site gets another key, and she corrects that count in the sheet. The second import gives a tangle, and `--theirs` gives the right rows.

**Cause.** It was not traced, and no fix was tried. 0.3.0 has it too.

**Test.** `sheets/own-new-row-clashes-after-parent-is-renumbered`, which is expected to fail.

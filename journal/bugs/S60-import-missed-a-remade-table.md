# S60: an import missed that its table was made again

**Found by** a tester of the fixes of remade tables and refills, a model. The first fix of M67 brought it in, with M71, M73, M74 and M75.

**How it showed.** A table was exported, dropped and made again with no commit between. `import --replace` then left it empty, and an old workbook's edit landed on another row.

**The cause.** `AdoptNamesakes` gave every new table with a dropped one's name that table's identity. But a different identity is how an import knows a table that was made again.
The import's own history, the split and the rules of rebuilds read identities too. Four more bugs had this root:

| bug | what went wrong | script in `merges` |
| --- | --- | --- |
| M71 | The table looked like a copy for good, so a later rebuild was untraced. | `rebuild-of-a-table-once-typed-in-again-clashes` |
| M73 | With all columns renamed, it inherited none from its backup. | `table-made-again-with-new-column-names-clashes-whole` |
| M74 | A table that had the name for a moment kept the identity, and took a colleague's edits. | `table-that-had-the-name-for-a-moment-takes-an-edit` |
| M75 | After `undo`, nothing said that the table was new, so a typed row took a colleague's edit beside a refill. | `row-typed-into-a-remade-table-takes-an-edit-after-undo` |

**The fix.** That change is undone: only a marked copy takes the identities. [M67](M67-table-made-again-and-filled-later-loses.md) is mended in the refill instead.
Teaching each reader of an identity to tell the two kinds apart was turned down. A later rebuild would have had to carry the difference on, and a merge too.

A marked copy has the identity too, though its keys may be other rows'. An old workbook's edit landed on another row there as well, as it does in 0.3.0. The import now asks if the table has been marked since the export.

**Test.** `sheets/export-cannot-fill-a-table-made-again`, `sheets/old-export-edits-row-of-table-remade-in-one-commit`, `sheets/old-export-edits-row-of-untraced-rebuild`, and the scripts above.

**The cost.** One case of [M54](M54-renamed-rebuild.md) is open again: a table that is typed in again and renamed is taken for dropped. An older export gets a question after an untraced rebuild. Time was not measured.

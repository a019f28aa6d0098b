# J76: a name that passed in two refreshes misplaced an edit

- **Found by** a tester of the fixes, a model.
- **How it showed.** One sync renamed `depth`, and the next added another. An edit that was unsaved in QGIS landed in the new column.
- **Cause.** Only the two sides of one refresh were compared.
- **Fix.** The header of a `.sqlite` file keeps the names that were given up, until `link --reloaded`. An edit of a column that takes one is asked about, unless the name was last its own.
- **Tests.** `name-passed-in-two-refreshes-misplaces-a-qgis-edit`.
- **Cost.** Such edits are asked about however much later they come, until that command.

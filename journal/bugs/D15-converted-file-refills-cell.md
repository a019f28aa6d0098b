# D15: a converted export refilled a cell that a colleague had emptied

**Found by** the tester of the operator's tools, a model. The file had been given a column that was added after the export.

**Cause.** The cell was NULL in the export and in the table, and a change that leads back to the base was no sign of another version.

**Fix.** It is one if the file has the value that the change took out, and the import then asks. A file with a label is checked too, if it has a column that its version lacks.

**What the first fix missed.** The tester of these fixes, a model, put another number in that cell. Any value is now a sign if the export lacks the column, and a value was taken out of that cell since.

**Test.** `sheets/converted-file-edits-emptied-cell`, `leads/converted-file-refills-emptied-cell`.

**Cost.** One more question in that case.

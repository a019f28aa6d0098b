# G36: a member could withdraw a colleague's held definition

- **Found by** the tester of the fixes of the guards, a model.
- **How it showed.** Mal had Ben's new column, rename or view from a stick, and took it back before she heard of its hold. His review branch was gone, and nobody was told.
- **Cause.** The test for writing over waiting work knew only cells and dropped columns.
- **Fix.** Each part of a definition counts as a cell: a view, a table's name and key, a column's name and type, and each index, foreign key and check.
- **Tests.** `member-withdraws-others-held-definition`, `each-held-definition-is-guarded`.
- **Cost.** More syncs wait whole, such as one that renames a column which a colleague's held view or check uses. Time was not measured.

# Y68: a row that was edited as it was archived lived on

- **Found by** the developer of the fixes for copied tables, a model.
- **How it showed.** One commit marked rows as checked, and archived them. A row that Ana had deleted stayed there, unasked.
- **Cause.** No commit had the row with the values of its copy.
- **Fix.** Copies that resemble no row of the original may be those of any deleted row with which they share a value. The tangle shows them, and no answer changes them.
- **Tests.** `deleted-row-lives-on-if-edited-as-it-is-archived`, and `copies.story`.
- **Cost.** The merge may scan the original. A copy that has none of its row's values is not found.

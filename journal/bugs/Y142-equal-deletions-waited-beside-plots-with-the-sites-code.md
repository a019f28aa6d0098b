# Y142: equal deletions waited beside plots with the site's code

- **Found by** a tester of the fixes, a model.
- **How it showed.** Ana deleted site A, and then gave each other site a plot A. Ben's deletion of that site waited.
- **Cause.** Since Y121, any child with a deleted parent's key was reason to ask.
- **Fix.** A child that was made after the deletion, and whose key has its own parent in it, must also have had the deleted row's values. Neither condition will do alone. A site may become another's plot under a new name, and an archive may be filled later from an export.
- **Tests.** `equal-deletions-wait-beside-plots-with-the-sites-code`, and two stories in `copies.story`.
- **Cost.** Equal deletions still wait if the plots came first, or in the deleting commit. A site that is exported, deleted, changed in the file and then imported as another's plot is taken for a new row.

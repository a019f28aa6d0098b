# T170 to T172: lists are asked about needlessly

The tester of the imports' fixes, a model, found these. The fix of T146 to T148 made them. They ended when [the commit named the corrected cells](../corrected-imports.md), which replaced the functions below.

- **T170.** Two lists share a commit, and the second puts a cell back. `weighUnwritten` takes that for a correction.
- **T171.** A wrong file is imported and discarded. `isKept` takes it as committed if the next commit changes just one of its cells.
- **T172.** A question that was answered returns once the cell is back at the corrected value. `noteUnwritten` compares values, and doesn't ask whether the cell was written since.

**Tests.** `two-lists-in-a-commit-make-a-later-list-ask`, `discarded-import-makes-later-lists-ask` and `answered-doubt-returns-with-the-old-value`.

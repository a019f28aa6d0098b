# T170 to T172: lists are asked about needlessly

The tester of the imports' fixes, a model, found these. The fix of T146 to T148 made them, and stays, since those undid corrections in silence. They are open, and no cure was tried.

- **T170.** Two lists share a commit, and the second puts a cell back. `weighUnwritten` takes that for a correction.
- **T171.** A wrong file is imported and discarded. `isKept` takes it as committed if the next commit changes just one of its cells.
- **T172.** A question that was answered returns once the cell is back at the corrected value. `noteUnwritten` compares values, and doesn't ask whether the cell was written since.

The list of open bugs names their scripts.

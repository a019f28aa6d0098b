# F91: a download with `KEY` took a row of totals

**Found by** a developer, a model, who imported a download in the forms in which people save files. A row whose `KEY` was `Total` came in, and the sums doubled.

**Cause.** The fix of F19 still skipped the check for any file with a server's key.

**Fix.** The check runs if a new row's key is a word for a sum, which no server gives.

**Test.** `download-takes-a-row-whose-key-is-total`.

**Cost.** The new keys are read once more if some row begins with such a word.

# G130: a value that was taken out leaked in its download

A deleted submission in an unsent download still leaked, until [late values were sealed](../late-values.md).

**Found by** the tester of the clients, a model. A commit was refused for a column that had been sealed elsewhere. The user emptied the cell as advised, and the download's record still sent it.

**Cause.** The guard looked only at the tables.

**Fix.** It also refuses a download that has brought a value for that column, and says to restore the table, sync and import again.

**Test.** `value-taken-out-as-advised-leaks-in-the-download.sh`.

**Cost.** None.

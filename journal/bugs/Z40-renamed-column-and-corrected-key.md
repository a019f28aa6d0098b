# Z40: a renamed column and a corrected key stopped every refresh

**Found by** the tester of upgrades, a model.

**How it showed.** After one sync had brought both, each refresh of a linked file failed with `no such column`.

**Cause.** The columns were renamed in place, but the list of those that the file has was not read again. So an old name passed for a column of the user's, whose value goes with a row to its new key.

**Fix.** `patchAltered` reads the columns after they have been altered.

**Test.** `renamed-column-and-corrected-key-stop-the-refresh`.

**Cost.** None.

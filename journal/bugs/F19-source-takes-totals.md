# F19: a source took a row of totals

**Found by** the tester of import and export, a model. A sheet that people keep by hand gained a row `Total`, and the sum doubled.

**Cause.** The check for totals skipped every source.

**Fix.** It skips only a download that has a server's key.

**Test.** `source-takes-a-row-of-totals.sh`.

**Cost.** None.

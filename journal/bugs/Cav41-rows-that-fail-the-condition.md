# Cav41: a part had rows that failed its condition, and did not say so

**Found by** the tester of linked files, a model. One reference brought another watershed's site, with its gate code.

**Cause.** Foreign keys need those rows, and nothing counted them.

**Fix.** `link` counts them for each table, and so does a refresh that changes their number. The rows stay, as the manual promises.

**Test.** `part-has-another-watersheds-site`.

**Cost.** Two more scans of the part's tables that have conditions.

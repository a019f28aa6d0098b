# B2: a repeated sync exited 0 while it held the laptop's rows

**Found by** the tester of the core under faults, a model.

**How it showed.** A sync was cut off once queued. The next one merged that entry, held a row, and reported `nothing-to-save`.

**Cause.** The report went by the second entry's verdict alone.

**Fix.** If that says that the work was there already, the verdict on the first try counts.

**Test.** `repeated-sync-exits-0-with-held-rows`.

**Cost.** None.

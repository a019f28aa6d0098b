# C11: the outside check took a sync that was cut short for a whole fetch

**Found by** a run of CI, in `.ci/promises`, after 27 runs that passed.

**How it showed.** A sync heard that its work waits whole, and reached its `--timeout` before it had fetched that review branch. It said "not up to date yet". The judge reported that it lacked its own saved work. The branch was on the host, as the later fetches show.

**Cause.** Every sync whose work waits whole counted as having caught up. In JSON nothing tells the two endings apart.

**Fix.** One that says that it is not up to date yet is no longer taken for a fetch, just as with work that is merged or split. Every later fetch must still have its work.

**Test.** `TestASyncThatIsCutShortAfterItsVerdictIsNoFetch`.

**Cost.** None for the program.

# J25: a renumbered frame handed its sites' visits to other sites

**Found by** the tester of linked files, a model.

**How it showed.** The intake saw that the keys had passed, but the weir's visit went to the marsh.

**Cause.** Such rows are read as new, and only moved parents made their children clash.

**Fix.** They count as heirs of the key too.

**Test.** `renumbered-frame-hands-over-the-visits`.

**Cost.** None.

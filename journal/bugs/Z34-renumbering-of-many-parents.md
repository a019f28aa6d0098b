# Z34: a renumbering of 60,000 parents didn't end

**Found by** a developer, a model, in the set-up of a benchmark at ten times its size.

**How it showed.** Two `UPDATE` statements shift the numbers of all sites, and four samples follow each. That took 6 s of CPU for 48,000 sites. For 60,000 it had not ended after twelve minutes.

**Cause.** Past 32 MB, an editor writes its edits to a run. At the next write, `Layered.Apply` looked up each key's old value with `Seek`. From a key that is gone, that steps over every later deletion in search of an entry which nobody wanted. So the work was the square of the deletions, as in [Z5](Z5-seek-passes-every-deletion.md).

**Fix.** `Cursor.Find` looks for one key, and steps over nothing. `Layered.Apply` uses it. So do `Editor.Count` and two lookups of the scans, which had the same mistake.

**Test.** `TestPuttingBackDeletedKeysReadsEachLeafAFewTimes` counted 162,539 chunks for 4,000 keys, and allows 430. `TestALayeredMapAgreesWithAModel` checks what `Find` answers. `renumbering-of-many-parents-never-ends` now takes 7 s of CPU, and checks the rows too.

**Cost.** None.

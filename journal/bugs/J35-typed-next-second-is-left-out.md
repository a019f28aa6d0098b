# J35: a typed next second was left out

**Found by** a tester of the fixes to files and SQL, a model.

**How it showed.** `T10:00:01` over 10:00:00.6 gave only a note.

**Cause.** The fix of J7 took rounding up, in another spelling, for a program's.

**Fix.** A time that is rounded up to no fraction is asked about.

**Test.** `typed-next-second-is-left-out`.

**Cost.** One question for GDAL, if a fraction is over .9995.

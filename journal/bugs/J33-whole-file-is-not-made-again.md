# J33: a whole file of 0.5.0 was not made again

**Found by** a tester of the fixes to files and SQL, a model.

**How it showed.** `link FILE` said that it may have been a part, even after the new release had read it.

**Cause.** Only a refresh that wrote something noted that the file is whole.

**Fix.** Any refresh does.

**Test.** `whole-file-of-0-5-0-is-not-made-again`.

**Cost.** None.

# V17: a mistyped stick's folder was made unasked

**Found by** a tester of the page, a model.

**How it showed.** The page made the folder and said that the work was on it. Wrong entries also pushed the real stick's button off the bar.

**Cause.** A first sync makes a missing folder.

**Fix.** The page asks before it adds a folder that would be made. Places that were never reached come last in the bar.

**Test.** `second-look.test.js`.

**Cost.** One more press for a new folder.

# M72: a new season was tangled after a key was used again

**Found by** a tester of the fixes of remade tables and refills, a model. The second fix of M56 brought it in.

**How it showed.** A side corrected a key, typed a row under the old one, and started a season with `SELECT site, 2027, 0`. A colleague's count for that season gave a tangle, and could not be added up.

**The cause.** `displacesARow` took the typed row, which came from no key, for a new row that was renumbered onto an old key.

**The fix.** A row that came from no key is passed over if the old row lives on under another.
Passing over all such rows was tried first. Two stories failed, since a commit keeps no origin for a row that it both made and renumbered.

**Test.** `merges/new-season-is-tangled-after-a-key-was-used-again`.

**The cost.** Not measured.

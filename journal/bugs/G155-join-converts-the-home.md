# G155: a curator's `join` converted a home of 0.5.0

**Found by** a tester of the fixes, a model.

**How it showed.** It shut every older laptop out, and said only that she had joined.

**Cause.** Since Cav18's fix, `join` pushes, and a curator's push converts.

**Fix.** It doesn't push to a home of an earlier format. The invitation is then used up by her first work, as before.

**Test.** `curators-join-converts-the-home`.

**Cost.** One more read of the manifest in a join.

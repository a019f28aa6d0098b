# S74: a span that ended in a no-break space was stored as one moment

**Found by** the tester of the fixes to imports and times, a model. `2026-05-01 10:30-11:30` with U+00A0 after it became 22:00. 0.3.0 does the same, and the fix of S68 had brought it back.

**Cause.** The rule for a span knew only ASCII spaces, and the parser trims all of Unicode's.

**Fix.** `EndOfSpan` makes every kind of space a plain one first.

**Test.** `sheets/span-before-a-no-break-space-is-a-moment` and `TestEndOfSpan`.

**Cost.** None is known.

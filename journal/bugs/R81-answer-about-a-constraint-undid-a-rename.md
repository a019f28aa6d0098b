# R81: two answers about a constraint made the table's name clash

A tester of the fixes of holds, a model, found it.

**How it showed.** One curator kept a `CHECK`. Another dropped it, and renamed the table. Taking the first one's side also gave the table its old name.

**The cause.** The merge took the base's name for unknown if anything about the table was.

**The fix.** A doubt about constraints alone leaves the name known. It costs nothing.

**Test.** `reviews/answer-about-a-constraint-undoes-a-rename`.

# D1: the SQL shell cut a line at 4,096 characters, and dropped tabs

**Found by** the tester who followed others' leads, a model. A pasted `DELETE … NOT IN (…)` deleted 318 of the rows that it named to keep.

**Cause.** `golang.org/x/term` passes over both in silence. Looking for the same elsewhere, we found that the system cuts a line too, if it arrives while an earlier statement runs.

**Fix.** The library's hook for keys puts in a tab, and the one key that it would drop. The terminal gathers no lines for as long as the shell lives. Refusing a long line was no fix, since a cut inside quotes makes the rest of the paste run as other statements.

**Test.** `leads/shell-cuts-a-long-line`, `leads/shell-drops-tabs` and `leads/shell-cuts-a-line-that-arrives-while-it-is-busy`.

**Cost.** The cursor may be drawn in the wrong column in a line with a tab.

# Q30: `nullif` compared a revealed time as text

**Found by** the tester of the clients, a model.

**How it showed.** `nullif(reveal(born), '1900-01-01')` missed a value that `=` finds.

**Cause.** Only comparisons were given the collation of a type.

**Fix.** `nullif` is given it too.

**Test.** `nullif-compares-a-revealed-time-as-text`.

**Cost.** None.

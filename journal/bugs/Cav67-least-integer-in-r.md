# Cav67: R could not write back -2^63

**Found by** the list of the manual's caveats, which a model made. `trail_write` stopped on a frame with that integer, even if its cell was untouched.

**Cause.** jsonlite gives every other long integer as text, but this one as a real. `frames.R` wrote that with an exponent, which the import refuses in an INTEGER.

**Fix.** The real is exact, so `long_digits` writes all its digits.

**Test.** `r-example-cannot-write-the-least-integer.sh`.

**Cost.** None. A project's own copy of `frames.R` must be replaced.

# F29: one number made a feed's column text

**Found by** the tester of the fixes to imports, a model. One answer of `1.0E7` made a `REAL` column `TEXT`.

**Cause.** The fix of F3 judged a cell by itself, though its column showed that it holds numbers.

**Fix.** `isQuantity` takes fractions, powers of ten and short signed numbers for numbers. Leading zeros and whole numbers that a real would round are still codes. Among whole numbers, so are `12E3` and a plus before seven digits or more.

**Test.** `one-exponent-makes-a-feeds-reals-text.sh` and `TestNoNumberMakesAFeedsNumbersText`.

**Cost.** Outside a key, a country's `+44` among whole numbers loses its plus, as in 0.5.0.

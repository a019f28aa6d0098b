# S76: a logger's times with an offset such as -0500 were refused at night

**Found by** the tester of the fixes to imports and times, a model. `2026-05-01 03:00 -0500` was refused as a span, and no flag let it in. It came with the fix of S68, and no release has it.

**Cause.** The rule for a span let its end be four digits, wherever the spaces were.

**Fix.** A space, a minus and four digits are an offset. `03:00-0500` and `03:00-05` may still be spans, as `14:30-1530` is, so the import refuses them and names `--verbatim`, which takes them for offsets.

**Test.** `sheets/logger-with-an-offset-is-refused-at-night`, `TestEndOfSpan` and `TestVerbatimTakesAnEndWithoutAColonForAnOffset`.

**Cost.** A span that is typed as `10:30 -1130` is read as a time with an offset.

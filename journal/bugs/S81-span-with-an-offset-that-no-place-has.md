# S81: an afternoon's span was stored with an offset that no place has

**Found by** the tester of the last fixes, a model. `2026-05-01 14:30 -1530` was imported as 06:00 on 2 May, and under `--verbatim` `14:30-15` became 05:30 on 2 May. 0.3.0 does the same. The fix of S68 had refused both, and that of S76 let them in again.

**Cause.** The two exceptions that S76 made for offsets didn't look at the size of the end.

**Fix.** They hold only for an end of at most 12:00, as no place is further behind UTC.

**Tests.** `sheets/afternoon-span-is-an-offset-that-no-place-has` and `TestEndOfSpan`.

**Cost.** Such an offset must be written after seconds. `10:30 -1130` is still a time with an offset.

# R98. `add` started from another ours than its row listed

**Found by** the merge's model, at seed 80019780. 0.3.0 does not have it.

**How it showed.** The office typed 15 over 10, Ana added 3, and Ben typed 20. After `theirs` for Ben, Ana's row listed ours as 20. `add` there gave 18 and not 23, and Ben's row asked again.

**Cause.** The fix of [W13](W13-card-shows-replaced-value.md) lists a later branch's answer as ours. `add` is carried out in the row's own turn, where ours was still 15.

**Fix.** `add` leaves such a row open, and says why. A `value` settles it. Adding to the listed ours would be a guess, since nothing has checked whether the later branch's number holds the addition already.

**Tests.** `reviews/add-starts-from-another-ours-than-is-listed`, and the story in the model's `found.txt`.

**Cost.** In a review, a statement that answers `add` reads the stored answers once more. That was not measured.

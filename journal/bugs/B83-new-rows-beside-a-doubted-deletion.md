# B83: new rows landed beside a deletion that was turned down twice

`most-rows` holds a table's new rows with its deletions, since they may be the old rows corrected. They landed unasked once the deletions had dropped out of the count. That happened in three ways.

| how | why | fix | test |
| --- | --- | --- | --- |
| Two syncs wait whole, and each deletes the rows again by an answer | After the first is turned down, the rows' base is unknown, and `knownChanges` leaves them out | Hold the new rows and the table's other changes, if the shared branch has too many of the deleted ones (`rules/disputed.go`) | `new-rows-land-beside-a-deletion-turned-down-twice`, and `-earlier` |
| A split holds both, and an earlier turn of the review turns the deletion down | `StillHolding` dropped the recorded breach | It keeps that for the new rows | `new-rows-land-after-an-earlier-turn-turns-their-deletion-down` |
| A split holds both, and a curator's sync turns the deletion down | The same. The lander then joined the branch with her sync, and landed it | The same | `held-new-rows-land-once-their-deletion-is-turned-down` |

## Tried

- **Count a deletion whose base is unknown,** if the table also gains rows. A member who agreed with a deletion in a pull and then added a row had his whole sync held, four of 2,000 seeds failed, and `ours` for the rule dropped all else on the branch.
- **The first fix alone.** The script passed, and the seed still failed.
- **Have a sync that waits whole record its breaches,** as a split does. This was the guess at why the seed failed, and it was wrong: the seed's branch was a split, which had its record. So it was not built. The record would need a commit on top of the author's, which her next sync doesn't follow, and the audit would have to make it again.
- **Keep a recorded breach only beside deletions whose base is unknown.** That mended the seed. The script that was written for it showed the third way, in which no deletion is left at all.
- **Hold nothing but the new rows.** `ours` for the rule then turned those down, and the sync's other deletions had landed. A row that was typed in again was thus lost in both forms. The breach now holds every change in the table whose base is known.

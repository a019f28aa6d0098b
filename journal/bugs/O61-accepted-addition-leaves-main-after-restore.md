# O61: an accepted addition left `main` after a restore

- **Found by** the tester of the fixes of restores, a model.
- **How it showed.** A restore had made one addition wait twice. A curator accepted one hold, and putting the other back took the addition off `main`. A correction, a new row and a deletion went the same way.
- **Cause.** The base of that merge had the work. The side that had held and accepted it looked unchanged, so the other's hold won. The tester's guess, that `mergeRepeated` subtracted it, was wrong: no count is asked about where one side has the base's number.
- **Fix.** Rows that both sides have put back alike are put back in the base too (`merge/held_twice.go`). For a count, each addition is now looked at alone: it counts once if any of its holds has been accepted (`counts/held_twice.go`). That replaces O47's rule, and answers the two cases in which that one asked.
- **Tests.** `accepted-addition-leaves-main-after-restore` and `TestOtherHoldOfAcceptedWorkTakesNothingBack`.
- **Cost.** A merge that brings a hold reads its backlog once more. That was not timed.

A first version let a count's sides be explained by either the real base or the changed one. Two equal corrections by just the held amount then passed for no change, so the merge now remembers the real number.

The first fix left out any table in which the held work changed a key, since keys were followed from the real base. The changed base now records the moves that both holds made too. `accepted-new-key-leaves-main-after-restore` shows it. An edit of such a row on the other side clashes with the new key, as it does without a restore.

The base's row is changed only if it is as the sync left it. A row that others had also edited before the backup was not tried. Holds that give a row different keys are [O79](O79-accepted-key-leaves-main-where-holds-differ.md).

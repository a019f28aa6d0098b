# T101: two additions of 0.5.0 to a `REAL` or a `DECIMAL` counted once

**Found by** the tester of upgrades, a model.

**How it showed.** Ana and Ben each added 1.5 to 10 with 0.5.0, and synced after the upgrade. It became 11.5.

**Cause.** [T62](T62-old-additions-count-once.md)'s rule was applied only to an `INTEGER`.

**Fix.** `mergeAmount` goes by the same rule. The first patch applied it only if neither side had a recorded addition, so one of 0.5.0 was still lost beside one of the new program.

**Tests.** `old-additions-to-a-decimal-count-once`, `old-additions-to-a-real-count-once` and `old-and-new-additions-to-a-real-count-once`.

**Cost.** As for T62: equal typed corrections of such numbers from before the upgrade are asked about, and a merge of equal `REAL` values now reads each side's commits.

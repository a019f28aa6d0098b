# A204 and A210: two faults of imports that stay

The tester of field stories, a model, found them. They are open. The ways out were judged from the code, and none was built.

**A204.** Two crews' typed sheets tangle under `--update`. Such a file may be an export that has lost its `trail_row`, so the merge pairs rows that differ in one value. The same species and count at two sites looks just like one row whose site was corrected in a copy. Asking for a shared sample would let such a copy in twice. Importing without `--update` avoids the wait. The script is `two-crews-sheets-tangle-under-update`.

**A210.** New rows that `resolve --ours` turned down don't come in with their export again. A review records no decision for each row. Held rows that its commit lacks could count as turned down, but the curator may have entered them under other keys, and they would then come in twice. The script is `rows-turned-down-by-an-answer-never-come-in`.

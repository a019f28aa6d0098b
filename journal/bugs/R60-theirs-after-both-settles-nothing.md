# R60. After `both`, `theirs` never settled a doubled value

**Found by** the tester of the fixes of answers, a model.

`both` kept a row under its old key and its new one, and so doubled a unique value. `resolve --theirs` then changed nothing, however often it was run.

**Cause.** Their one row was the counterpart of both: of one by its move, and of the other by its key and cells. So each was already as theirs had it.

**Fix.** A version's row that is in the working set under its own key is no other row's counterpart. The row under the old key is then listed as one that theirs lacks, and `theirs` deletes it and says so.

**Test.** `theirs-never-settles-a-unique-value-after-both`.

**Cost.** One more look-up for each moved row that is compared. Not measured.

# R51. A row that got its old key back counted as edited in every cell

**Found by** the tester of the last fixes, a model.

Their default passed over such a row, and `ours` left its misfit NULL. A fix of [R45](R45-answer-taken-for-an-edit.md) had missed it, and that account has the cause, the fix, the tests and the cost.

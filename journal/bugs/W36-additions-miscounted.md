# W36: additions were miscounted

**Found by** a tester of the page's fixes, a model. A slip dropped a refused `+3`. In a new row, `+3` amended to `+4` stored 7.

**Cause.** Any value without a plus replaced a refused addition, even one that would itself be refused. The sum in a new row didn't know that a text was amended.

**Fix.** Only a clear count, or clearing the cell, replaces a refused addition. The editor says which text it was opened with, and an amended addition replaces itself.

**Test.** `internal/ui/e2e/additions-miscounted.test.js`.

**Cost.** None was measured.

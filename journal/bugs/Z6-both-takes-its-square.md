# Z6: the answer both took the square of its conflict rows

**Found by** the tester of size and bad links, a model.

**How it showed.** Giving 16,000 rows other keys had not ended in 60 s.

**Cause.** Each answer read all of the table's conflict rows, to see whether its key was free.

**Fix.** Their keys are gathered once for the statement.

**Test.** `TestABulkAnswerCostsItsRows`, and its benchmark.

**Cost.** A key that an earlier row of the same statement has settled is refused too.

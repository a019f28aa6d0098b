# N21: `resolve --ours --where` settled rows that its condition didn't pick

**Found by** the tester of clients and connectors, a model. `theirs > (SELECT avg(theirs) FROM trail_conflicts)` listed one row, and settled three.

**Cause.** The condition is run again after each round, for the rows that follow from an answer. With fewer rows left, it picked others.

**Fix.** The rows that it leaves out at first stay out of every round.

**Test.** `clients/resolve-ours-runs-past-its-filter`.

**Cost.** One more pass over the conflict rows, and their ids in memory, when there is a condition. That was not measured.

# N41: a join on a total compared every pair of rows

**Found by** the tester of the last fixes of the page and SQL, a model. It came with the fix of N37, and was never released. With 6,000 rows on each side it ran for over 12 s, where 0.3.0 took 0.05 s.

**Cause.** Both sides went through the reader of numbers, so no index applied.

**Fix.** A column of numbers needs no reader.

**Test.** `clients/join-on-a-total-reads-every-pair`. The tester's version had a time limit, and this one reads the plan.

**Cost.** A join of totals with a text column, or with other totals and numbers together, may still compare every pair.

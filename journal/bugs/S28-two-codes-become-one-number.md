# S28: a first import made the plots 1.1 and 1.10 one number

**Found by** the second tester of clients and connectors, a model. `GROUP BY` then added two plots up.

**Cause.** The survey judged each cell alone, and a trailing zero is harmless in most numbers.

**Fix.** `internal/files/codes.go` keeps the texts of a column while they may all number the parts of things. If two differ only in trailing zeros, the import wants `--type`. Making the column `TEXT` would have been a guess too.

**Test.** `sheets/first-import-fuses-two-plot-codes` and `TestTwoCodesDontBecomeOneNumber`.

**Cost.** A column of measurements with both 2.5 and 2.50, and nothing like 3 or 2.05, needs `--type` once. Codes with `1.10` and no `1.1` still become numbers, though they stay apart. Not timed.

# N28: `$2, $1` took their arguments in the order written

**Found by** a tester, a model, as a lead. `UPDATE t SET n = $2 WHERE k = $1` changed the wrong row.

**Cause.** SQLite reads `$2` as a name, and a name without a named argument took the next one.

**Fix.** A parameter whose name is a number takes that argument of the call. Mixing those with `?` is refused.

**Test.** `TestNumberedParametersTakeThoseArguments`.

**Cost.** Two statements in one call that both say `$1` now mean one argument, and a second is refused as left over.

# S23: typed corrections are called the export of a query

**Found by** the second tester of the late fixes to holds, files and SQL, a model. It is **open**. A file of two or more corrections is asked about if its headings are among those of a query that was once exported. `--base now` gets it in.

**Cause.** The fix of S5 looks at a query's headings alone, since its record has neither its SQL nor its cells.

**Why that fix stays.** Without it, a trimmed export silently overwrites cells with computed ones, which is worse than a question. A result's declared types can't tell what was computed, since `width AS depth` has one too. Nothing else was tried.

**Test.** `sheets/query-export-makes-typed-corrections-ask` fails.

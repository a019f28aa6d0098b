# N30: an empty `--where`, `--table` or `--at` meant everything, or now

**Found by** the second tester of clients and connectors, a model. A script's unset variable would settle every conflict row, or write to the working set.

**Cause.** An empty flag was the same as none.

**Fix.** A flag that picks rows, a version or a host is a usage error if it is given empty. So is a data source that ends in `?at=`.

**Test.** `clients/empty-revision-reads-uncommitted-rows`, `internal/cli/testdata/mistakes.txt` and `TestAnEmptyRevisionIsNotTheWorkingSet`.

**Cost.** A script that passes such a flag empty on purpose must leave it out.

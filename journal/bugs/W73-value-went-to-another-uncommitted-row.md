# W73: a value goes to another uncommitted row that was added under the same key (open)

**Found by** a tester of clients and connectors, a model. A row was restored away while a value was typed for it, and a script added another under its key.

**Cause.** Within one commit, `Knows` in `internal/repo/inspect/sighting.go` compares only the key that a row was added under.

**Still open.** No fix was tried, for lack of time. `internal/ui/e2e/open.test.js` shows it.

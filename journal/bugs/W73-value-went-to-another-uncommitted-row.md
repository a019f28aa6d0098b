# W73: a value goes to another uncommitted row that was added under the same key

**Found by** a tester of clients and connectors, a model. A row was restored away while a value was typed for it, and a script added another under its key.

**Cause.** Within one commit, `Knows` in `internal/repo/inspect/sighting.go` compares only the key that a row was added under.

**Fix.** The database's state counts the saves in which an uncommitted row may have left its key (`internal/repo/departures.go`), and a sighting has that count. Once it has moved on, an uncommitted row is known only if its cells are as they were seen. [W81](W81-deletion-makes-new-rows-strangers.md) narrowed that to the keys that were left.

**Tests.** `internal/ui/e2e/value-goes-to-another-uncommitted-row.test.js`, and `TestAnEditGoesOnlyToTheRowThatWasSeen`.

**Cost.** A save on top of uncommitted changes compares the rows before and after it, up to the first key that is gone. If a script removes any row and also edits a new one, a value for that one is refused until its cell is clicked or the value is saved from the list.

**What would not do.** The record of keys that SQL has deleted goes with a restore, and whenever the working set comes to equal the head. Refusing every new row that has changed would bring back [W58](W58-new-rows-strangers-after-a-commit.md).

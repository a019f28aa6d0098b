# W71: a value went into a new column that had taken its column's name

**Found by** a tester of clients and connectors, a model. Ben renamed `depth` and added another `depth`, and a sync brought that while Ana typed.

**Cause.** The page knew a column by its name alone.

**Fix.** It knows a column by its ID. An edit follows a rename, and is refused if its column is gone. The saved row comes back in the columns that the page had. By reading, a dropped column had shifted that row's cells, from which the next row copies its day.

**Test.** `internal/ui/e2e/value-goes-to-the-names-new-column.test.js`.

**Cost.** A refused value whose column has been made anew must be typed again.

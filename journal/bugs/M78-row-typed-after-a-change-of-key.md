# M78: a typed row takes an edit after its key's type has changed (open)

**Found by** the second tester of the fixes of refills and holds, a model. If one commit deletes a row, changes the key's type, types another row under that key and brings the old one back by a query, a colleague's edit lands on the new row.

**Cause.** From reading, the list of vacated keys keeps the old type's bytes, and `planRetyping` in `query/vacated.go` gives up where the key space differs. 0.3.0 has it too.

No fix was tried.

**Test.** `merges/row-typed-after-a-change-of-key-type-takes-an-edit-beside-a-refill`, which is expected to fail.

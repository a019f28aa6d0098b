# T149: `theirs` kept a free visit whose bird had been edited

**Found by** the tester of the operator's tools, a model. After a rule's rows were turned down, `resolve --theirs` left a visit that it was to delete, if its bird had another cell edited.

**Cause.** G180's fix empties an orphan's reference only if the whole row is as it was put back.

**Fix.** Emptying writes only the reference, so only that must be as it was put back (`asBranchLeft` in `rules_orphans.go`). The other cells stay. A deletion still takes along only an unedited row.

**Test.** `theirs-keeps-a-free-visit-whose-bird-its-deleter-edited`.

**Cost.** None was seen.

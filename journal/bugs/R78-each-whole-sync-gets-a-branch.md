# R78: each sync that waited whole behind an unheard hold got another review branch

**Found by** the tester of the core, a model. Ben's sync waited whole before he had heard of a hold. Each later sync made another branch, so his 2 rows were listed as 6, and a rejection left empty branches.

**Cause.** Such a sync waits as its join with the held rows, from which the laptop's next tip doesn't descend. R64's fix joined the next sync with that head only if a rule held it whole.

**Fix.** A sync that can't be split is joined in the same way (`waitWhole` in `split/whole.go`).

**Test.** `core/each-whole-sync-gets-another-review-branch`.

**Cost.** One trial merge for such a sync. That was not measured.

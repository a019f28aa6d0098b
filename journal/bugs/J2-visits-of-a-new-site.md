# J2: the visits of a new site went to one outside the part

**Found by** the tester of linked files, a model. A contractor gave a new site the number of one that he could not see. The office kept its own site, and that got his visits, in this return and the next.

**Cause.** Two inserts under one key are one row to the merge, which asks only about their cells. After the answer their IDs were joined, so later work passed.

**Fix.** A part's new row has a rival if the survey has another row under its key, with other values. The references to it and its later edits are conflict rows (`internal/files/linked/rivals.go`). A tangle was the first idea, but a tangle can't take `both` with a new key, which is the right answer. Making the new row itself unknown was tried, and lost that answer too.

**Test.** `visits-of-a-new-site-go-to-an-outside-one`, and `rivals_test.go` in `internal/laptop/linking`.

**Cost.** A species that a contractor types in with another spelling has its counts asked about. `theirs` for the site's own cells still overwrites the outside site, as those conflict rows show. That is J65, which `theirs-for-a-new-site-overwrites-an-outside-one` shows. [A wait](../linked-files-wait.md) has since replaced these conflict rows.

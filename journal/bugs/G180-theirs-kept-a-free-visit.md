# G180: `theirs` for a free visit's deletion kept it

- **Found by** the developer of A134's fix, a model.
- **How it showed.** After a rule's rows were turned down, `resolve --theirs` left the visit that it was to delete.
- **Cause.** The visit's bird had been put back with the rule's rows. The answer orphaned it, and `theirs` for that foreign key brought the visit back.
- **Fix.** The answer also deletes or empties each orphan as the whole branch did, unless anybody else has changed it (`rules_orphans.go`).
- **Tests.** `theirs-for-a-free-visits-deletion-keeps-it`.
- **Cost.** None was seen.

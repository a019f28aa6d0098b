# M50: a refreshed list took a colleague's edit on another row

**Found by** the tester of the last fixes, a model. The list's source had been renumbered. As M51, a rebuild into a copy that was committed empty after a trial filling did the same.

**Cause.** The fix of M44 believed both kinds of filling.

**Fix.** That fix is undone, since a misplaced edit is worse than a needless clash.

**Test.** `merges/edit-lands-on-another-row-after-refresh` and `merges/rebuild-into-committed-empty-copy-misplaces-edit`.

**Cost.** M44 was open again, until [refills.md](../refills.md) mended both.

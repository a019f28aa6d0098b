# A101: a member's deletion of a locked row stood with no curator's word

A tester of the fixes, a model, found it. 0.5.0 doesn't have it. The fix for A51 bred it.

**How it showed.** The office deleted a site, and Cy's stale deletion of its locked sample then landed as no change. When the site was kept, the sample stayed deleted, and nothing asked.

**The cause.** `isTakenBeside` let anybody's deletion stand, and didn't ask the rules.

**The fix.** A member's deletion that `locked` or `frozen` would hold gets a conflict row. A guarded reference that a member emptied goes back, unless that commit waited for review. Bringing every guarded child back was not built, since it would undo deletions that a curator had accepted.

**Tests.** `stale-deletion-of-a-locked-sample-needs-no-curator` and `stale-deletion-of-a-locked-sample-takes-either-answer`.

**The cost.** One question for each such row, even if a curator has accepted its deletion before.

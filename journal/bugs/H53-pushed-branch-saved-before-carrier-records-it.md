# H53: a sync said `saved` before the carrier had recorded a pushed branch

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** The lid was closed at `saved`, or the swap was refused. Nobody took the branch home.
- **Cause.** The tip was recorded among the tidying at a sync's end, whose errors count for nothing.
- **Fix.** It is recorded before `saved`, and a failure fails the sync.
- **Tests.** `pushed-branch-is-called-saved-before-carrier-records-it` and `pushed-branch-is-called-saved-though-carrier-refuses`.
- **Cost.** With a key that can only read, a sync of one's own work that was only pushed to a carrier fails (see H59). `pull` still works.

# G125: one changed visit held every approval of a sync

- **Found by** the tester of the guards' fixes, a model.
- **How it showed.** A curator approved two visits, and a member had changed one. The other's approval waited too, so a later edit of it landed.
- **Cause.** I19's fix knew which tables had changed, but not under which approvals.
- **Fix.** The lander climbs from each changed row by its foreign keys. An approval that it doesn't reach lands.
- **Tests.** `one-changed-visit-holds-every-approval`.
- **Cost.** A sync whose approval waits compares the rows once more.

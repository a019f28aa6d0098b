# G2: any member could settle or erase others' waiting work

- **Found by** the first pass of testing, a model.
- **How it showed.** A member merged a copy of a colleague's review branch, or synced onto that branch, and the held value was gone.
- **Cause.** The only guard was on the laptop, and compared exact heads.
- **Fix.** The lander and the push look at who went on from waiting work. Unless its author or a curator had a hand in that, a sync waits whole on a branch of its own, and a push is refused. Work that could land by itself is not guarded. A review branch takes no sync, and only a curator's push.
- **Tests.** `member-settles-others-held-row`, `member-rewrites-review-branch`, `member-withdraws-others-held-row` and `TestAMemberWhoWritesOverWaitingWorkWaitsBesideIt`.
- **Cost.** A crew member who builds on a colleague's waiting work now waits on a branch of her own, even if she has settled the clash by a pull.

The simulation's members merge others' review branches, which the program refuses. Its auditor had to learn that such a sync now waits whole.
A crew member who has the held value from a stick, and edits that cell before she hears of the hold, still replaces it. That is an ordinary later edit.

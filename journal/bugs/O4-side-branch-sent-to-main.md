# O4: a recovery sent a side branch's work to main

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The usual `review` merged 900 trial rows into `main`.
- **Cause.** Every loose commit was taken for `main`'s, and for one that clashed.
- **Fix.** A commit that no record names goes to a review branch marked `.rescued`, for the branch that its pack asks for. A plain `review` leaves it waiting, and says why.
- **Tests.** `recovery-sends-side-branch-to-main`.
- **Cost.** Saved work that only the lost log told of needs a curator's word by name.

The mark `.untried` would not do, since later work that builds on such a branch waits too. The owner's putting back would have been held.

## A second look

The tester of the fixes of moves and recovery, a model, found this. Rescued work on a stick went home as work for `main`, and landed. A laptop took it from the stick's review branches, and also from the tip that the putting back recorded. Both now pass over a `.rescued` branch, so it waits on the stick. O31 has the exception for a sync. Mending only the first was not enough. `rescued-work-on-stick-lands-on-main` shows it.

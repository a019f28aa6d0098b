# H30: after a restore, a held addition counted twice

- **Found by** the tester of landing and format 4, a model. The fix of [H3](H3-held-row-vanishes-after-restore.md) brought it in, and no release had it.
- **How it showed.** A hold had a change of key and an addition. After a restore it was made again, and then its real branch came back too. A review took both, and added twice. Without the real branch, the renumbered row came back as a second row.
- **Cause.** The commit that was made again had no record of moves, and so another hash. A merge took the two for different work.
- **Fix.** The moves are worked out again from the backlog, and the hold's reasons say which of them wait. The commit then has the hash of the lost one.
- **Tests.** `held-addition-counts-twice-after-restore`, `held-change-of-key-is-doubled-after-restore` and `TestAHoldsSecondCommitIsMadeAgainAsItWas`.
- **Cost.** Making a hold again reads its backlog once more. That was not timed.

# B172: a refilled stick was called another database

The tester of the clients' record, a model, found it.

**How it showed.** A lost stick was filled anew from a laptop with newer work. On a laptop that had stayed in camp, `sync` asked for `remote recover`, which said that the stick shares no commit with it.

**The cause.** A recovery called a host related only if the laptop had the very head of a move in its log. The new stick's log begins at a later head.

**The fix.** If no head is known, the recovery reads the host's packs into a scratch database, and follows main back to its first commit. The host is related if the laptop has any of those commits. The other guards are as they were.

**Tests.** `refilled-stick-is-called-another-database`, and `recovery-refuses-another-surveys-stick` for the other side.

**The cost.** Such a recovery reads the packs twice, and another survey's host is read once before it is refused. A sync is unchanged.

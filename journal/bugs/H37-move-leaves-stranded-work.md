# H37: a move leaves behind work that a recovery has yet to rescue

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** Saved work that built on a lost pack was on no branch of the new home.
- **Cause.** A move copies only refs, and not the log's stranded records.
- **Fix.** None yet. **This bug is open.** Refusing the move would bar for good a home that has really lost a commit, so the move must copy those records.
- **Tests.** `move-leaves-stranded-work-behind` fails.
- **Cost.** None.

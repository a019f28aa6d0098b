# H37: a move left behind work that a recovery had yet to rescue

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** Saved work that built on a lost pack was on no branch of the new home.
- **Cause.** A move copied only refs, and not the log's stranded records.
- **Fix.** It now copies those too, with their packs and any entries that build on them, unless the home's refs have all of their work. Refusing the move would have barred for good a home that has really lost a commit.
- **Tests.** `move-leaves-stranded-work-behind`.
- **Cost.** Moving a home that has stranded records reads all of its packs once. Not measured.

A pack that still can't be read is not copied. A forced move from a home that can't be reached copies nothing of this.

# F43: a wider type that never landed stopped the feed

**Found by** the tester of the clients, a model. A guessed `INTEGER` was made `REAL`, and that waited, or was rejected or reverted. Every later night was refused.

**Cause.** Only the last recorded guess counted, so `INTEGER` passed for somebody's choice.

**Fix.** Any guess of the column counts, unless an ordinary commit has set that type. Counting every guess was rejected, since it would overrule an office that narrows a column on purpose.

**Test.** `wider-type-that-waits-stops-the-feed.sh`.

**Cost.** While a column is in that state, an import reads the catalogs of the commits that changed a schema.

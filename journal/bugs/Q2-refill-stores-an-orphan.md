# Q2: a refill of a table without a key stored an orphan

**Found by** the tester of SQL and the clients, a model.

**How it showed.** A script with deferred foreign keys emptied a child table, deleted a parent, and put the children back by a query. It was saved, and synced to everybody.

**Cause.** A deferred orphan is noted by its key. The refill gave the rows their old hidden keys back, so the last check found no row under the noted key, and took that for a deletion. The check guessed from the schema whether keys had changed.

**Fix.** Every step that replaces the tables goes through `Session.complete`. If it changes the rows of a table with a noted orphan, the whole table is now checked. The guess is gone. I did not take the smaller cure, a whole check whenever a noted row is missing, since another row may have come to that key.

**Test.** `refill-without-a-key-stores-an-orphan`, and `TestATransactionEndsJustIfItLeavesNoOrphan`, of whose 300 random scripts 7 fail on the old code.

**Cost.** Such a script reads the table's references once more.

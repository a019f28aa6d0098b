# Q21: a real's new spelling doubled a row

**Found by** the tester of the operator's tools, a model.

**How it showed.** An upsert of 0.00005 into a `TEXT` key had stored `0.00005`. After the upgrade it added `5.0e-05` beside that.

**Cause.** My fix of [Q6](Q6-written-value-is-not-found.md), before any release.

**Fix.** In a key or a unique column, a real that has two spellings is refused, and the message gives both. Refusing it everywhere would have stopped an average from going into a note.

**Test.** `upgrade-respells-a-real-in-a-text-key`.

**Cost.** Such a program must give the text.

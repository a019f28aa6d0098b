# U8. After a change of unit, each author was told that her masses were emptied

**Found by** the tester who kept a real survey, a model.

**How it showed.** The news was "chose NULL; yours was 21.5", though the new column had the value.

**Cause.** A cell that went with its column was noted like one that was emptied.

**Fix.** Its note has the take `dropped`, and the news says "dropped the column, in which you had 21.5".

**Tests.** `converted-mass-is-told-as-emptied`.

**Cost.** None.

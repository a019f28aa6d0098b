# D13: a move left a late tag behind

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** Both hosts got a sync during a move, and a tag never arrived.
- **Cause.** The second copying stopped at the first ref that had diverged, and that error was ignored.
- **Fix.** There is no copying after the naming. A ref that has diverged refuses the move.
- **Tests.** `move-leaves-late-tag-behind`.
- **Cost.** As for H2.

[Moving the home](../moving-the-home.md) has the design.

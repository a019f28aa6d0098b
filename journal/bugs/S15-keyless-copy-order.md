# S15: a copy without a key ignored the order of adding

The first pass of testing found it, and a second tester showed it again. Both were models.

**How it showed.** A table without a key was filled from another in two steps, and its rows came in the source's order.

**The cause.** Each step kept the source's hidden keys.

**The fix.** Only the statement that fills an empty copy keeps them. A later one makes new keys, and records the moves.

**Tests.** `sheets/keyless-copy-ignores-order-of-adding`.

**The cost.** None that is known.

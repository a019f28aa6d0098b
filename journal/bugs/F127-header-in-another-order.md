# F127: a second header in another order swapped the columns

**Found by** the tester of the clients, a model. The header became a row, and the rows below it kept the first order.

**Cause.** `HasNames` compares by place, and exactly.

**Fix.** `Headings.AreIn` also finds a row that starts with a heading, has most headings in any order or case, and has at most one other word. The import refuses it. It doesn't offer `--skip`, which would leave the columns swapped.

**Test.** `second-header-in-another-order-swaps-the-columns.sh` and `TestNoRowIsLostOrMisreadBesideAHeader`.

**Cost.** One look-up in a map for most rows. That was not timed.

# M34: two rival foreign keys both stayed

The tester of the merge's fixes found it. It was a model.

**How it showed.** They had different actions, and listed their columns in different orders. And `REFERENCES s` clashed with `REFERENCES s (id)`.

**The cause.** Foreign keys were compared by their spelling.

**The fix.** Their columns are compared as sets of pairs, and a parent's key that is left out is filled in (`Rule.Demand`).

**Tests.** `merges/foreign-keys-with-columns-in-another-order-both-stay`, and a story in `schemas.story`.

**The cost.** Two spellings of one foreign key both stay, as in 0.3.0.

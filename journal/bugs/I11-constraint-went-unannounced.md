# I11: an answer for an orphan dropped a constraint that it had not shown

The model of the merge found it.

**How it showed.** `ours` brought back a parent with a NULL, and so dropped a colleague's `NOT NULL`.

**The cause.** An answer about a constraint mended whatever it broke in turn, and its last resort is to drop the constraint. Having `conflicts` name that beforehand was tried first, but an answer in SQL never sees those lines.

**The fix.** An answer drops only the constraint that its conflict row is about. Any other gets a conflict row of its own. The model's excuse has gone.

**Tests.** `kept-orphan-drops-a-not-null-unshown`, a story with a unique index in `shown.story`, and the model's sweeps.

**The cost.** One more question. `resolve` answers that for the same side, and `conflicts` says so beforehand.

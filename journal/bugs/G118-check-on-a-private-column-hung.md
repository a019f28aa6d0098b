# G118: a CHECK on a column that was made private hung the review

The tester of the guards, a model, found it.

**How it showed.** `conflicts` and `resolve --theirs` never ended.

**The cause.** The merge kept the `CHECK`. Mending it put the plain value, which was sealed to a new cell each time, and that counted as progress.

**The fix.** The `CHECK` is a `schema` conflict, as in [G119](G119-unique-on-a-private-column.md). And an answer that meets one violation 200 times is refused. Comparing the tables was no use, since each sealing gives other ones. With only this bound, the script passed too.

**Tests.** `check-on-a-column-made-private-hangs-the-review`.

**The cost.** None.

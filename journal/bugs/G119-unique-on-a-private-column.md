# G119: a unique index landed on a private column

The tester of the guards, a model, found it.

**How it showed.** One curator made a column private, and another gave it a unique index. Both landed, and the column took duplicates.

**The cause.** The merge of definitions never asked what a private column may have.

**The fix.** An index or a constraint on such a column is a `schema` conflict, whose row says that it goes with any answer. A clash of the whole table was considered, and would have cost one side its rows.

**Tests.** `unique-lands-on-a-private-column-and-holds-nothing`.

**The cost.** One more question.

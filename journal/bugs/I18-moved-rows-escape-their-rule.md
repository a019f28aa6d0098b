# I18: rows that were moved to an older table escaped their rule

- **Found by** the project's own records, and shown by the tester of the guards, a model.
- **How it showed.** A curator who had not heard of a rule moved its rows to an older table, and dropped the first. The rule then guarded nothing.
- **Cause.** Such a rule covered only the tables that were newer than itself.
- **Fix.** It also covers each older table that has its columns. If no table has those, it covers all. Holding the drop was rejected, since the rule may be the one that comes second.
- **Tests.** `rows-moved-to-an-older-table-escape-the-rule`.
- **Cost.** Members' work in those tables waits until a curator sets the rule again.

That first fix missed rows that went to an older table under other column names, while a third table happened to have the rule's columns. Commits record which tables a query or an export has filled from which.
So the rule now covers those too, as `rows-moved-under-other-names-escape-the-rule` shows. Until it is set again, each landing reads those records.

# A name is no identity

**The rule.** What takes the name of a dropped column or table is another one. It ends A7 and A13.

The first trial took any column with another ID for another column. But two people who both add `depth` end with one of their two IDs, and a rebuild may not pass an ID on. So the merge asks history whether a commit dropped the column.

`table.Match` is as it was, since catching up converts rows by it and checks the hash.

A table clashes whole only if the other side added rows. Clashing on any change turned two stories' tangles into clashes of the whole table, whose answers cost more.

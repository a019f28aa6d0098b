# Z9: replaced rows beside a renumbering took their square to merge

This has one cause with [Z5](Z5-seek-passes-every-deletion.md), whose account covers both.

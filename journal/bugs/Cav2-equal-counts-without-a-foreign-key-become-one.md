# Cav2: equal counts without a foreign key became one

- **Found by** the model that listed the promises, as a caveat in the manual.
- **How it showed.** Two crews each inserted three herons under one site and day. The survey had three, and nobody was asked.
- **Cause.** Only a table with a foreign key was taken for one of observations.
- **What failed.** `holdsObservations` also took a table without children whose key has several columns, or a `DATE`. Merge case 07 failed, in which two people type one sheet of rainfall in whole millimetres. Nothing says that millimetres are a reading and herons a count.
- **Fix.** Both now clash. See [equal counts](../equal-counts.md).
- **Tests.** `equal-counts-without-a-foreign-key-become-one`, and a story in `data/merge`.

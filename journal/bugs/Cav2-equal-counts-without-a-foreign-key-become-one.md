# Cav2: equal counts without a foreign key become one (open)

- **Found by** the model that listed the promises, as a caveat in the manual.
- **How it showed.** Two crews each inserted three herons under one site and day. The survey had three, and nobody was asked.
- **Cause.** Only a table with a foreign key is taken for one of observations. See [equal counts](../equal-counts.md).
- **What was tried.** `holdsObservations` also took a table without children whose key has several columns, and any whose key has a `DATE` or a `TIMESTAMP`. The script passed, and two crews' one new species still landed. But merge case 07 failed, so it was undone.
- **Why it is open.** In that case two people type one sheet into `rainfall (gauge, day, mm INTEGER, form)`, keyed by gauge and day, and their equal line must become one row unasked. Nothing in the tables or the commits says that millimetres are a reading and herons a count. So no sound rule passes both.
- **Test.** `equal-counts-without-a-foreign-key-become-one`, which is expected to fail. A `COUNTER` or a foreign key makes the rows clash.

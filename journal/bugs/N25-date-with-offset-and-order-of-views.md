# N25: a date took the next day, and `schema` printed views out of order

**Found by** the tester of clients and connectors, a model. 17:00 in Denver went into a `DATE` as the next day. A view came before one that it reads.

**Cause.** Midnight was looked for in UTC, and views were listed by name.

**Fix.** SQL and imports refuse a date that is not the day that was written. `Coerce` stays as it is, since stored histories depend on it, so `ALTER ... TYPE DATE` still takes such a text. A view is listed after those that it reads.

**Test.** `clients/date-with-offset-becomes-next-day` and `clients/schema-with-view-on-view-cant-be-run`.

**Cost.** Not measured.

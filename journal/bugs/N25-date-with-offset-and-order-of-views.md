# N25: a date took the next day, and `schema` printed views out of order

**Found by** the tester of clients and connectors, a model. 17:00 in Denver went into a `DATE` as the next day. A view came before one that it reads.

**Cause.** Midnight was looked for in UTC, and views were listed by name.

**Fix.** SQL, imports and `ALTER ... TYPE DATE` refuse a date that is not the day that was written. `Coerce` stays as it is, since stored histories depend on it. A view is listed after those that it reads.

**What the first fix missed.** The tester of these fixes, a model, gave such a text as a default. That is now refused too. A default that is stored already keeps its day.

**Test.** `sheets/default-with-offset-becomes-next-day`, `clients/date-with-offset-becomes-next-day` and `clients/schema-with-view-on-view-cant-be-run`.

**Cost.** Not measured.

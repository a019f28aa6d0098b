# Q6: a value was not found by what had been written

**Found by** the tester of SQL and the clients, a model.

**How it showed.** After `SET tag = 'J17'` on a `BLOB`, or `SET mesh = 0.00005` on a `TEXT`, the same value matched no row.

**Cause.** The text became a blob, which equals no text. The real is spelled in our way, while a comparison spells it in SQLite's.

**Fix.** A statement's text is refused for a `BLOB`, as a blob is for a `TEXT`. For the real, I first had SQLite spell a statement's real. But imports, changes of type and stored rows keep our spelling, so an upsert doubled a row (Q21). I then refused such a real in keys, and one value still made two groups (Q24). So I took both out. Spelling a comparison's operand in our way would lose the texts that SQLite has spelled, as by a `CAST`. So an equality of a `TEXT` with such a real now reads our spelling back into a real and lets SQLite spell both sides, and either text is found (internal/query/guard/reals.go). It knows literals, parameters and arithmetic. A real that comes from a subquery or another function is still compared in SQLite's spelling alone, as SQLite would for the same rows.

**Test.** `text-in-a-blob-column-is-not-found`, `TestARealThatIsWrittenToATextIsFoundByThatReal` and `TestATextThatWouldBeStoredAsAnotherValueIsRefused`.

**Cost.** A Go program must give `[]byte` for a `BLOB`, and blobs that `||` has joined need a `CAST`. An equality of a `TEXT` with a fraction uses no index.

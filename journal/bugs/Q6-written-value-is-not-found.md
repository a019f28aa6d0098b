# Q6: a value was not found by what had been written

**Found by** the tester of SQL and the clients, a model.

**How it showed.** After `SET tag = 'J17'` on a `BLOB`, or `SET mesh = 0.00005` on a `TEXT`, the same value matched no row.

**Cause.** The text became a blob, which equals no text. The real was spelled in our way, while a comparison spells it in SQLite's.

**Fix.** A statement's text is refused for a `BLOB`, as a blob is for a `TEXT`. SQLite spells its real. A change of type still converts as before, since old commits are rebuilt by that.

**Test.** `text-in-a-blob-column-is-not-found`, and the two tests in `query/written_test.go`.

**Cost.** A Go program must give `[]byte` for a `BLOB`. Each real that goes into a `TEXT` is one more call of SQLite.

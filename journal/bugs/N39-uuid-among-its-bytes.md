# N39: `NOT IN` deleted rows whose UUIDs were listed as bytes

**Found by** the tester of the fixes of the page, files and SQL, a model. The fix of N35 had left it.

**Cause.** Only a comparison's own operands were spelled as UUIDs, and only those of a known type.

**Fix.** So are a query's rows, columns of no known type, and the columns of `USING`.

**Test.** `internal/query/testdata/uuid_bytes.txt` and `clients/uuid-is-not-among-its-bytes`.

**Cost.** A join of a UUID with a column of no known type can use only an index on the UUID. It was not timed.

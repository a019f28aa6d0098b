# N35: a UUID that was stored as 16 bytes was not found by those bytes

**Found by** the third tester of clients and connectors, a model. An `UPDATE` changed nothing, and exited 0.

**Cause.** The column holds a UUID's text. Spellings are matched by a collation, which SQLite uses only between two texts.

**Fix.** An operand that may be bytes is spelled as a UUID before it is compared with one.

**Test.** `internal/query/testdata/uuid_bytes.txt` and `clients/uuid-as-bytes-equals-nothing`.

**Cost.** One more call for each such operand. It was not timed.

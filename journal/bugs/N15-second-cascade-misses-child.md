# N15: a cascade left a child under the wrong parent

**Found by** the tester of clients and connectors, a model. A capture was keyed by its site and named the same site again. Only the first reference followed a new key.

**Cause.** The orphans were listed once. The first action gave the child another key, and the second passed it over.

**Fix.** If an action finds its row gone, the orphans are listed again.

**Test.** `clients/second-cascade-*` and `internal/query/testdata/moved_rows.txt`.

**Cost.** One more look-up in such cascades, which was not measured.

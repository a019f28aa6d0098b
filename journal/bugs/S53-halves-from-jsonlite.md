# S53: jsonlite's rounding of a real that ends in 5 overwrote it

**Found by** the third tester of clients and connectors, a model. An untouched 0.30615 became 0.3062.

**Cause.** We rounded the real's exact value. jsonlite rounds its product with a power of ten, so a half can go either way.

**Fix.** Both neighbours of a half are forgiven.

**Test.** `sheets/jsonlite-halves-are-edits`.

**Cost.** Not measured.

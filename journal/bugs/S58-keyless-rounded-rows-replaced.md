# S58: without a key, a file with rounded coordinates replaced every row

**Found by** the third tester of clients and connectors, a model. R saved an export with five decimals, and `--replace` took three rows for three others.

**Cause.** Rows without a key are paired by hashes of their cells, and a rounded real has another hash. A narrow row then found no partner, and was never compared with its exported values.

**Fix.** An old real takes the hash of the file's nearest one, if that is a respelling of it. Two rows that may be a pair are also compared cell by cell, which covers texts such as `12.345%`.

Comparing cell by cell was our first try. In 8 of 40 random files it lost digits all the same, since a sorted or shortened file has its partners elsewhere. With both, none did.

**Test.** `sheets/keyless-rounded-rows-are-replaced` and `sheets/keyless-rounded-rows-are-replaced-after-a-sort`.

**Cost.** A dry run on 100,000 such rows took 16 s of CPU, and 5 s before, in one run on a busy machine.

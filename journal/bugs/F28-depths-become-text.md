# F28: a key of depths became text

**Found by** the tester of the fixes to imports, a model. With 2.50 in a key, `max` and `>` compared texts.

**Cause.** The fix of F2 took any fraction that ends in a zero for a code like 1.10.

**Fix.** No key of numbers becomes `TEXT` unasked. A whole part of zero, a sign or a fixed number of decimals shows measures, and a later file is judged by its own cells as well as the table's. What is still in doubt takes `--type`.

**Test.** `depths-in-a-key-become-text.sh` and `TestMeasuresInAKeyStayNumbers`.

**Cost.** A first file with only 1.10, 1.11 and 1.12 gets a `REAL` key, as in 0.5.0. A later file with 1.20 alone is read as 1.2.

# S32: renumbered rows took the children of others, if no cell was unique

**Found by** the second tester of clients and connectors, a model. A sheet of sites by days was sorted and numbered again.

**Cause.** A moved row was known only by a single value that no other row had.

**Fix.** All of a row's cells together count as such a value too. A sheet whose moved rows were all edited as well still shows no sign.

**Test.** `sheets/renumbered-rows-without-a-unique-cell-take-others-children`.

**Cost.** Not measured.

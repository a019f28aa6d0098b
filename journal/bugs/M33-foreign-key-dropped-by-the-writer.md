# M33: a new child changed parents if its own side dropped the foreign key

The tester of the merge's fixes found it. It was a model.

**How it showed.** Ben added a sample at the ford and dropped the foreign key, while the office swapped two sites. The sample ended at the weir.

**The cause.** The fix of M14 went through only the foreign keys that the writing side still had.

**The fix.** The base's foreign keys that a side has dropped are gone through too (`leftReferencesBehind`).

**Tests.** `merges/child-written-before-its-foreign-key-is-dropped-changes-parent`.

**The cost.** The child's table clashes whole, even if the reference was written after the drop.

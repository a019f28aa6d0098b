# A24: a reimported row stayed beside the old one

The tester of the merge, a model, found it. The corrected row landed, and the curator kept the old one, on which Bob had put a note. The cause, the fix and the cost are those of [A17](A17-retyped-count-was-doubled.md).

**Test.** `merge/reimported-row-stays-beside-the-old-one`.

# Q40: a real in a list with a text was not found

A tester of the fixes, a model, found that [Q6's fix](Q6-written-value-is-not-found.md) acted only if all other operands were numbers. Quoted texts are now respelled with the column, and `real-in-a-mixed-list-is-not-found` passes, at no new cost.

Ranges, subqueries and a `CHECK` are not mended, and `real-is-not-between-itself` still fails. Two spellings have two places in the order, and a `CHECK`'s answers must never change.

# G19: a relaxed rule still let held work through

One of its two cases has one root with R36, and [that account](R36-held-row-was-not-followed-through-a-move.md) covers both.

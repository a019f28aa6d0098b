# Q21: a real's new spelling doubled a row

A tester of the fixes, a model, found it before any release. It came from a fix of [Q6](Q6-written-value-is-not-found.md), which has been taken out.

# Q53: the history compared wrongly while a new type was uncommitted

- **Found by** the tester of the clients, a model.
- **How it showed.** After TEXT became INTEGER, `n > 20` found a 5.
- **Cause.** Values of the committed type were given under the working type's columns.
- **Fix.** They are converted by `Retyped`, as they are once the type is committed.
- **Tests.** `history-misses-rows-before-a-new-type-is-committed`.
- **Cost.** None.

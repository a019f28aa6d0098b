# Q55: `decided_at` was compared as text

- **Found by** the tester of the clients, a model.
- **How it showed.** A time spelled with `T` and `Z` missed a later decision.
- **Cause.** The column had no type.
- **Fix.** It is a TIMESTAMP, like `trail_log.date`.
- **Tests.** `decided-at-compares-as-text`.
- **Cost.** None.

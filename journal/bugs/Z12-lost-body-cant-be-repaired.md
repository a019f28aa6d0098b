# Z12: a file that every node had lost couldn't be repaired

**Found by** the tester of size and bad links, a model.

**How it showed.** The nodes answered 503 for it, so every command took the host for unreachable.

**Cause.** A node didn't tell a peer's silence from its word that it has no sound copy.

**Fix.** If every node says so, twice running, the answer is 404, as from `bucket serve`.

**Test.** `body-that-every-node-has-lost-cant-be-repaired`.

**Cost.** None.

# T13: a damaged photo counted as saved (also T21)

**Found by** the tester of the operator's tools, a model.

**How it showed.** After a check had named a rotten photo, its original was attached, called saved, never sent, and dropped. A move to a carrier likewise trusted that carrier's rotten copy.

**Cause.** Nobody sends a file that the log names, and only a wrong size took the log's word back.

**Fix.** Whoever reads a host's files and may write now has the log call each damaged one lost. `verify --remote --repair` does so, and so does a move, before it copies. A plain check remembers them on its laptop, and sends one that is attached there.

I weighed reading the host's copy whenever a commit names a file that the host has. But a commit also holds each cached file whose cell it rewrites, so renumbering some rows would download all their photos.

**Test.** `original-of-a-damaged-photo-is-not-sent`, `original-is-sent-after-a-check-that-only-reads`, `authors-sync-mends-a-rotten-photo` and `move-trusts-a-carriers-damaged-photo`.

**Cost.** A move reads every photo that the new host has already, also when it is run again.

# Q20: after Init with a relative path, writes went to another database

**Found by** the tester of the operator's tools, a model.

**How it showed.** A program made `db`, changed to a folder that has a `db` too, and wrote there.

**Cause.** Only `Open` made the path absolute.

**Fix.** The one function that opens a store does so, and thus also for `Clone` and `Join`.

**Test.** `init-with-a-relative-path-writes-elsewhere`.

**Cost.** None.

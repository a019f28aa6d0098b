# I32: a read-only copy with an old open merge could not be queried

It was a known issue of 0.5.0. Every query loaded the open merge, which must be made again first, and that needs a write.

Now only a query of its conflict rows fails. `read-only-copy-with-an-old-merge-cant-be-queried.sh` shows it. It costs nothing.

# B171: a curator's first sync didn't say that the home was unconverted

The tester of the clients' record, a model, found it.

**How it showed.** A curator's first sync with the new program ran out of time while it downloaded. It exited 0 with "not up to date yet", and upgraded laptops still couldn't save.

**The cause.** Only `Upgrade` said that the home was not upgraded, and a sync calls it only after a whole catch-up.

**The fix.** A sync that fails after "saved" asks `MissedUpgrade`, which says the same if the home waits for this laptop. It goes by the laptop's own rules, which are built. It converts nothing, since those may be out of date. The exit code stays 0, as for any sync that is saved and behind.

**Test.** `curators-first-sync-exits-0-and-converts-nothing`. The fix adds no request.

# X60: force closed the sound home for a damaged copy

**Found by** a tester of the fixes, a model.

**How it showed.** After `--also`, `remote home copy --force` exited 0, and clones then failed.

**Cause.** X50's fix let force close the other host, without X53's check.

**Fix.** That check runs here too, if the other host can be reached.

**Test.** `forced-move-to-a-damaged-twin-closes-the-home`.

**Cost.** Such a naming reads the whole host once.

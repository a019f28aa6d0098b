# K15. A push failed with "missing chunk" beside a review branch that it had not fetched

**Found by** the outside check's short storms, in two of three. It came with the new gate for pushes, and was in no release.

**How it showed.** `push` of a side branch exited 1, and did so again until the laptop fetched.

**Cause.** The gate reads the host's review branches, but the push caught up only if it lacked `main`. A sync that waits whole makes a review branch and leaves `main` alone.

**Fix.** The push catches up if it lacks any branch.

**Test.** `push-fails-beside-unfetched-review`.

**Cost.** A push now downloads others' new branches first. That was not measured.

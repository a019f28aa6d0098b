# G185: a reader whose addition was only fetched was not removed

**Found by** a tester of the fixes, a model.

**How it showed.** `readers remove` said "removed", and she read later values. The reverse failed too: adding somebody whose removal was only fetched added nobody.

**Cause.** The change is worked out from the home's list, but committed on the laptop's own `main`. There it changed no row, so the merge kept the home's.

**Fix.** Both commands refuse while the home and the last merged commit differ about that person (`requireMerged`). Refusing after any fetch was rejected, since a removal must not wait for unrelated work.

**Tests.** `removal-of-a-fetched-reader-removes-nobody` and `addition-after-a-fetched-removal-adds-nobody`.

**Cost.** That curator syncs, and runs the command again.

# B1: a swap after a restore said `saved` for a pack that was gone

Found by the tester of the core under faults, a model. The laptop slept between its upload and its swap, and the backup had the manifest that the swap expected. Nobody could clone afterwards.

[The two rules](../asleep-in-a-restore.md) have the fix and its cost. `swap-after-a-restore-names-a-missing-pack.sh` shows it.

# R37: a revert withdrew a colleague's row before its hold was known

The tester of the fixes of holds, a model, found it. Ana had Ben's commit from a stick, and reverted it before she heard that a lock held its site. Her sync removed his review branch, and nobody was told.

Her laptop can't refuse what it doesn't know of. The lander looked for meddling only in commits that follow the waiting one, and hers follows Ben's own.

The lander and `push` now also look for a member's revert or restore that undoes somebody else's held rows without having heard of the split. Such a sync waits whole on a branch of its own, and his branch stays.

The first try also held a curator's review of her branch, for ever. A story of the merge model caught that.

`unheard-revert-withdraws-colleagues-held-row` and `unheard-restore-withdraws-colleagues-held-row` in `testdata/faults/reviews` show it. The cost is that the rest of her sync waits until his rows are settled. Time was not measured. A plain edit of such a row is still joined with his, since that is how a crew goes on with each other's work.

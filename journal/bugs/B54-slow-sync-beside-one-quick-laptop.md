# B54: a slow sync was never saved beside one quick laptop

**Found by** the tester of the record of requests, a model.

**How it showed.** Ben synced every second. Ana, with a round trip of 2 s, lost every swap for as long as he went on.

**Cause.** A laptop listed the inbox only once it had met a rival. Ben won every race, and so never saw her ticket.

**Fix.** A sync or a push whose swap came within 30 s of the one before ends by listing the inbox. If a ticket or a guest waits there, it makes one more swap for them. The tester's case was then saved in 12 s.

The first try put the listing beside the lone swap, in the policy. It passed that case, and was dropped on reading. It missed a colleague who only pushes or works on a side branch, and a ticket whose base must first be looked up in the log. Waiting for the listing before the swap was weighed too, but that delays `saved`.

The fix changed the simulation's timing, and seed 1041 then met [G60](G60-merge-of-a-side-branch-waits-beside-a-colleagues.md). That form of it was mended first.

**Tests.** `slow-sync-of-main-is-never-saved-beside-one-quick-laptop`, `slow-sync-is-never-saved-beside-a-side-branch` and `slow-push-is-never-saved-beside-one-quick-laptop`.

**Cost.** One listing and one round trip at the end of such a command, after its work is saved and its tables have moved.
